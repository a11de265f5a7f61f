# One sharedview beside a Postgres, for trying it out. Both listen on this machine only.
services:
  postgres:
    image: postgres:18
    command: ["postgres", "-c", "wal_level=logical", "-c", "max_slot_wal_keep_size=10GB"]
    environment:
      POSTGRES_DB: app
      POSTGRES_PASSWORD: ${POSTGRES_PASSWORD:-password}
    ports: ["127.0.0.1:54321:5432"]
    volumes: ["postgres:/var/lib/postgresql"]
    healthcheck:
      test: ["CMD", "pg_isready", "--host", "127.0.0.1", "--username", "postgres"]
      interval: 2s
      retries: 30

  sharedview:
    build: .
    environment:
      SHAREDVIEW_DATABASE_URL: postgres://postgres:${POSTGRES_PASSWORD:-password}@postgres/app
      SHAREDVIEW_SECRET: ${SHAREDVIEW_SECRET:?choose a secret of 16 bytes or more}
    ports: ["127.0.0.1:3000:3000"]
    volumes: ["sharedview:/var/lib/sharedview"]
    ulimits:
      nofile: 65536
    # It drains for up to 11 s, and then saves.
    stop_grace_period: 30s
    restart: unless-stopped
    depends_on:
      postgres:
        condition: service_healthy

volumes:
  postgres:
  sharedview:
