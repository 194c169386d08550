# The node and the enclave of one host. Run it in a directory that `create-three-sites` has written,
# whose .env sets NODE_ID and MONITOR_ADDRESS.

x-common: &common
  image: ${IMAGE:-nuvale}
  # Docker cannot exempt exit code 2, as the systemd units do. It doubles its delay between restarts.
  restart: unless-stopped
  # The default driver never rotates its file.
  logging:
    driver: local
    options: {max-size: 20m, max-file: "5"}
  read_only: true
  cap_drop: [ALL]
  security_opt: [no-new-privileges]
  stop_grace_period: 10s

services:
  enclave:
    <<: *common
    user: "7401:7401"
    network_mode: none
    entrypoint: [nuvale-enclave]
    command: >-
      --cluster-dir /etc/nuvale --node ${NODE_ID} --state-dir /var/lib/nuvale-enclave
      --socket /run/nuvale-enclave/enclave.sock
    ulimits:
      # A core dump would contain the key.
      core: 0
    # Equal limits forbid swap, which would contain the key.
    mem_limit: 1g
    memswap_limit: 1g
    volumes:
      - ./etc/nuvale:/etc/nuvale:ro
      # The counter. Exclude it from backups and snapshots.
      - ./var/lib/nuvale-enclave:/var/lib/nuvale-enclave
      - socket:/run/nuvale-enclave

  node:
    <<: *common
    user: "7400:7400"
    # Grants access to the enclave's socket, and to nothing else of the enclave.
    group_add: ["7401"]
    # Avoids a proxy on each packet's path, and keeps the clients' addresses for the security log.
    network_mode: host
    depends_on: [enclave]
    entrypoint: [nuvale]
    command: >-
      node --cluster-dir /etc/nuvale --node ${NODE_ID} --state-dir /var/lib/nuvale
      --enclave-socket /run/nuvale-enclave/enclave.sock --log-format json
    ulimits:
      nofile: 65536
    healthcheck:
      test: [CMD, curl, --fail, --silent, --noproxy, "*", "http://${MONITOR_ADDRESS}/readyz"]
      interval: 10s
    volumes:
      - ./etc/nuvale:/etc/nuvale:ro
      - ./var/lib/nuvale:/var/lib/nuvale
      - socket:/run/nuvale-enclave

volumes:
  socket:
