# A first cluster on one machine: three coordinators, and one sFlow port for the routers in routers.csv.
# docs/how-to/deploy.md explains it. Each service sees only its own keys.
name: highwater

x-image: &image
  image: highwater
  pull_policy: never
  build: {context: ../../cli/target, dockerfile: ../../deploy/container/Containerfile}

x-coordinator: &coordinator
  <<: *image
  restart: unless-stopped
  depends_on: {setup: {condition: service_completed_successfully}}
  environment: {HIGHWATER_OPTS: -Xmx2g}
  # Only the first start may form a cluster, so the mark is not on the volume of the data.
  command:
    - sh
    - -ec
    - |
      if [ -e /config/new ]; then highwater coordinator init --config /config/coordinator.yaml; rm /config/new; fi
      exec highwater coordinator --config /config/coordinator.yaml

services:
  setup:
    <<: *image
    user: root
    volumes: [pki:/pki, hw1:/pki/coordinators/hw1, hw2:/pki/coordinators/hw2, hw3:/pki/coordinators/hw3]
    command:
      - sh
      - -ec
      - |
        [ ! -e /pki/client.env ] || exit 0
        highwater setup --dir /pki hw1 hw2 hw3
        touch /pki/coordinators/hw1/new /pki/coordinators/hw2/new /pki/coordinators/hw3/new
        chown -R highwater /pki/coordinators

  hw1:
    <<: *coordinator
    volumes: [hw1:/config, hw1-data:/var/lib/highwater]
    ports: ["127.0.0.1:8400:8400"]
  hw2:
    <<: *coordinator
    volumes: [hw2:/config, hw2-data:/var/lib/highwater]
  hw3:
    <<: *coordinator
    volumes: [hw3:/config, hw3-data:/var/lib/highwater]

  # It runs at every "up", and so takes up changes to routers.csv.
  fleet:
    <<: *image
    user: root
    depends_on: [hw1, hw2, hw3]
    volumes: [pki:/pki, sflow:/pki/collectors/sflow, ./routers.csv:/routers.csv:ro]
    command:
      - sh
      - -ec
      - |
        . /pki/client.env
        highwater fleet apply /routers.csv --dir /pki --timeout 3m
        chown -R highwater /pki/collectors

  sflow:
    <<: *image
    restart: unless-stopped
    depends_on: {fleet: {condition: service_completed_successfully}}
    volumes: [sflow:/config]
    ports: ["6343:6343/udp"]
    command: [highwater, switch, --config, /config/switch.yaml]

  # docker compose run --rm cli devices
  cli:
    <<: *image
    user: root
    profiles: [cli]
    volumes: [pki:/pki]
    entrypoint: [sh, -ec, '. /pki/client.env; exec highwater "$$@"', highwater]

volumes: {pki: {}, hw1: {}, hw2: {}, hw3: {}, hw1-data: {}, hw2-data: {}, hw3-data: {}, sflow: {}}
