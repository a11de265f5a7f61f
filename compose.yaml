# One sharedview beside a Postgres, for trying it out. Both listen on this machine only.
# Run `make dist` first. This file has never been run: see docs/deployment.md.
# The engine's role owns nothing. After making tables, run `docker compose up` again to admit them.
x-engine: &engine
  build: .
  environment:
    SHAREDVIEW_DATABASE_URL: postgres://sync:${SYNC_PASSWORD:-password}@postgres/app
    SHAREDVIEW_SECRET: ${SHAREDVIEW_SECRET:?choose a secret of 16 bytes or more}

services:
  postgres:
    image: postgres:18-bookworm
    command: ["postgres", "-c", "wal_level=logical", "-c", "max_slot_wal_keep_size=10GB"]
    environment:
      POSTGRES_DB: app
      POSTGRES_PASSWORD: ${POSTGRES_PASSWORD:-password}
    ports: ["127.0.0.1:54321:5432"]
    volumes: ["postgres:/var/lib/postgresql"]
    configs:
      - source: role
        target: /docker-entrypoint-initdb.d/role.sql
    healthcheck:
      test: ["CMD", "pg_isready", "--host", "127.0.0.1", "--username", "postgres"]
      interval: 2s
      retries: 30

  # Writes the SQL for whatever the engine's role lacks. The doctor fails until that has been run.
  doctor:
    <<: *engine
    entrypoint: ["sh", "-c", "sharedview doctor > /var/lib/sharedview/fixes.sql || true"]
    # The image's user may write here. The engine takes only an empty directory, so this is another volume than its own.
    volumes: ["fixes:/var/lib/sharedview"]
    depends_on:
      postgres:
        condition: service_healthy

  # Runs that SQL, which is the only thing that a superuser does.
  admit:
    image: postgres:18-bookworm
    command: ["psql", "--host=postgres", "--username=postgres", "--set=ON_ERROR_STOP=1", "--file=/engine/fixes.sql", "app"]
    environment:
      PGPASSWORD: ${POSTGRES_PASSWORD:-password}
    volumes: ["fixes:/engine:ro"]
    depends_on:
      doctor:
        condition: service_completed_successfully

  sharedview:
    <<: *engine
    ports: ["127.0.0.1:3000:3000"]
    volumes: ["sharedview:/var/lib/sharedview"]
    ulimits:
      nofile: 65536
    # It drains for up to 11 s, and then saves.
    stop_grace_period: 30s
    restart: unless-stopped
    depends_on:
      admit:
        condition: service_completed_successfully

configs:
  role:
    content: CREATE ROLE sync LOGIN PASSWORD '${SYNC_PASSWORD:-password}';

volumes:
  fixes:
  postgres:
  sharedview:
