# A whole cluster on one Linux host. It needs Docker Engine 26 and the file .env: see docs/containers.md.
name: tuvalo

x-container: &container
  image: ${IMAGE:-tuvalo:1.1.0}
  network_mode: host
  read_only: true

x-node: &node
  <<: *container
  env_file: .env
  environment:
    TUVALO_CREDENTIALS: /credentials
    TUVALO_COORDINATORS: https://127.0.0.1:7400
    TUVALO_STALLING_PERCENT: "0" # no node could take work from another on the same host
    TUVALO_REQUIRE_TLS: ${TUVALO_REQUIRE_TLS:-true}
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: 1048576}
  mem_limit: ${NODE_MEMORY:-2g} # a node sizes its buffers from it
  restart: unless-stopped
  stop_grace_period: 40s # longer than --drain-timeout
  depends_on:
    credentials: &completed {condition: service_completed_successfully}

x-volumes:
  - &public {type: bind, source: ./public, target: /public, read_only: true}
  - &credentials {type: volume, source: credentials, target: /credentials, read_only: true}
  - &archive-credentials {<<: *credentials, volume: {subpath: archive, nocopy: true}}

x-origin: &origin
  <<: *node
  volumes: [*public, {<<: *credentials, volume: {subpath: origin, nocopy: true}}]

x-relay: &relay
  <<: *node
  volumes: [*public, {<<: *credentials, volume: {subpath: relay, nocopy: true}}]
  # Docker gives capabilities only to root. The acknowledgement filter needs the first two,
  # and the third reads the credentials, which belong to user 65532.
  user: "0:0"
  cap_add: [BPF, NET_ADMIN, DAC_OVERRIDE]
  depends_on: {credentials: *completed, host-settings: *completed}

services:
  # Creates the cluster's keys at the first start, and renews the node certificates at each later one.
  credentials:
    <<: *container
    command: [credentials, --output-dir=/data, "--hosts=${TUVALO_PUBLIC_ADVERTISE:?set it in .env to this host's public name}"]
    environment: {TUVALO_TOKEN_KEY: /data/token.key}
    cap_drop: [ALL]
    volumes: ["credentials:/data"]
  host-settings:
    <<: *container
    command: [configure-host, --ignore-errors]
    user: "0:0"
    privileged: true

  coordinator:
    <<: *node
    command: [coordinator, --id=coordinator-1, --public-listen=:8080]
    volumes: [*public, {<<: *credentials, volume: {subpath: coordinator, nocopy: true}}, "coordinator:/data"]
  origin-1:
    <<: *origin
    command: [origin, --id=origin-1, --public-listen=:8081]
  origin-2:
    <<: *origin
    command: [origin, --id=origin-2, --public-listen=:8091, --internal-listen=127.0.0.1:7411, --admin-listen=127.0.0.1:9411]
  relay-1:
    <<: *relay
    command: [relay, --id=relay-1, --public-listen=:8082, --health-listen=:9502]
  relay-2:
    <<: *relay
    command: [relay, --id=relay-2, --public-listen=:8092, --health-listen=:9512, --internal-listen=127.0.0.1:7412, --admin-listen=127.0.0.1:9412]
  archive-1:
    <<: *node
    command: [archive, --id=archive-1]
    volumes: [*public, *archive-credentials, "archive-1:/data"]
  archive-2:
    <<: *node
    command: [archive, --id=archive-2, --internal-listen=127.0.0.1:7413, --admin-listen=127.0.0.1:9413]
    volumes: [*public, *archive-credentials, "archive-2:/data"]
  archive-3:
    <<: *node
    command: [archive, --id=archive-3, --internal-listen=127.0.0.1:7423, --admin-listen=127.0.0.1:9423]
    volumes: [*public, *archive-credentials, "archive-3:/data"]
  ingest:
    <<: *node
    command: [ingest, --id=ingest-1, --public-listen=:1935]
    volumes: [*public, {<<: *credentials, volume: {subpath: ingest, nocopy: true}}]

volumes: {credentials: {}, coordinator: {}, archive-1: {}, archive-2: {}, archive-3: {}}
