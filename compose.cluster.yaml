# Turns compose.yaml's one process into a small cluster, whose clients connect to an edge:
#   docker compose -f compose.yaml -f compose.cluster.yaml up --build
# It has one NATS server and one store, so only its serve nodes can fail unnoticed. It has never been run: see docs/deployment.md.
x-cluster: &cluster
  SHAREDVIEW_NATS: nats://nats:4222
  SHAREDVIEW_SECRET: ${SHAREDVIEW_SECRET:?choose a secret of 16 bytes or more}
  SHAREDVIEW_PEER_SECRET: ${SHAREDVIEW_PEER_SECRET:?choose another secret of 16 bytes or more}
  SHAREDVIEW_PEER_LISTEN: 0.0.0.0:3001

x-node: &node
  build: .
  ulimits:
    nofile: 65536
  stop_grace_period: 60s
  restart: unless-stopped

services:
  nats:
    image: nats:2.12
    command: ["--config", "/nats.conf"]
    configs:
      - source: nats
        target: /nats.conf
    volumes: ["nats:/data"]

  sharedview:
    environment:
      <<: *cluster
      SHAREDVIEW_ROLES: ingest,store
    ports: !reset []

  serve:
    <<: *node
    environment:
      <<: *cluster
      SHAREDVIEW_ROLES: serve
    deploy:
      replicas: 2

  edge:
    <<: *node
    environment:
      <<: *cluster
      SHAREDVIEW_ROLES: edge
    ports: ["127.0.0.1:3000:3000"]

configs:
  nats:
    content: 'jetstream { store_dir: /data, sync_interval: always }'

volumes:
  nats:
