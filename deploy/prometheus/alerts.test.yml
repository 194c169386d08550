rule_files:
  - alerts.yml

evaluation_interval: 30s

tests:
  - name: evidence alerts once per accused node, until its key is replaced
    interval: 1m
    input_series:
      - series: 'nuvale_broken_enclave{job="nuvale", instance="a", node="3"}'
        values: _ _ 1 1 stale
      - series: 'nuvale_broken_enclave{job="nuvale", instance="b", node="3"}'
        values: _ _ 1 1 stale
    alert_rule_test:
      - { eval_time: 1m, alertname: NuvaleEvidenceFound }
      - eval_time: 2m
        alertname: NuvaleEvidenceFound
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale, node: "3" }
            exp_annotations:
              summary: The enclave of node 3 has signed conflicting statements.
      - { eval_time: 5m, alertname: NuvaleEvidenceFound }

  - name: the guarantee is lost with the third broken enclave, whichever nodes hold the evidence
    interval: 1m
    input_series:
      - series: 'nuvale_max_faulty{job="nuvale", instance="a"}'
        values: 2x3
      - series: 'nuvale_broken_enclave{job="nuvale", instance="a", node="1"}'
        values: 1x3
      - series: 'nuvale_broken_enclave{job="nuvale", instance="a", node="2"}'
        values: 1x3
      - series: 'nuvale_broken_enclave{job="nuvale", instance="b", node="2"}'
        values: 1x3
      - series: 'nuvale_broken_enclave{job="nuvale", instance="b", node="3"}'
        values: _ _ 1 1
    alert_rule_test:
      - { eval_time: 1m, alertname: NuvaleGuaranteeLost }
      - eval_time: 2m
        alertname: NuvaleGuaranteeLost
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: 3 enclaves are broken, which is more than the ledger tolerates. It may have forked.

  - name: a node that is cut off neither raises nor hides a risk to the history
    interval: 1m
    input_series:
      - series: 'nuvale_history_at_risk{job="nuvale", instance="a"}'
        values: 0x4 1x4
      - series: 'nuvale_connected_peers{job="nuvale", instance="a"}'
        values: 5x9
      - series: 'nuvale_history_at_risk{job="nuvale", instance="b"}'
        values: 1x4 0x4
      - series: 'nuvale_connected_peers{job="nuvale", instance="b"}'
        values: 0x9
    alert_rule_test:
      - { eval_time: 4m, alertname: NuvaleHistoryAtRisk }
      - eval_time: 6m
        alertname: NuvaleHistoryAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: Too few nodes have the whole ledger. Erase no disk.

  - name: one isolated node is tolerated, two are a risk, and three stop appends
    interval: 1m
    input_series:
      - series: 'nuvale_available_voters{job="nuvale", instance="a"}'
        values: 6x4 5x4 4x4
      - series: 'nuvale_available_voters{job="nuvale", instance="b"}'
        values: 1x14
      - series: 'nuvale_quorum{job="nuvale", instance="a"}'
        values: 5x14
      - series: 'nuvale_quorum{job="nuvale", instance="b"}'
        values: 5x14
    alert_rule_test:
      - { eval_time: 4m, alertname: NuvaleQuorumAtRisk }
      - { eval_time: 4m, alertname: NuvaleQuorumLost }
      - eval_time: 7m
        alertname: NuvaleQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: One more failed node stops appends.
      - { eval_time: 7m, alertname: NuvaleQuorumLost }
      - eval_time: 12m
        alertname: NuvaleQuorumLost
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: Fewer nodes than a quorum can vote, so appends have stopped.

  - name: a stall alerts once it lasts
    interval: 1m
    input_series:
      - series: 'nuvale_commits_stalled{job="nuvale", instance="a"}'
        values: 0x4 1x4
      - series: 'nuvale_commits_stalled{job="nuvale", instance="b"}'
        values: 0x9
    alert_rule_test:
      - { eval_time: 5m, alertname: NuvaleCommitsStalled }
      - eval_time: 6m
        alertname: NuvaleCommitsStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: Entries are waiting and none commits, although a quorum can vote.

  - name: a restart is no outage
    interval: 1m
    input_series:
      - series: 'up{job="nuvale", instance="a"}'
        values: 1 0 1 1 0x5
      - series: 'nuvale_ready{job="nuvale", instance="b"}'
        values: 1 0 1 1 0x9
    alert_rule_test:
      - { eval_time: 90s, alertname: NuvaleNodeDown }
      - { eval_time: 2m, alertname: NuvaleNodeNotReady }
      - eval_time: 6m
        alertname: NuvaleNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a does not respond.
      - eval_time: 10m
        alertname: NuvaleNodeNotReady
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: b }
            exp_annotations:
              summary: b is not ready. Its /readyz has the cause.

  - name: the slow path alerts only once it is the rule
    interval: 1m
    input_series:
      - series: 'nuvale_commits_total{job="nuvale", instance="a", path="one_round"}'
        values: 0+100x15 1500x15
      - series: 'nuvale_commits_total{job="nuvale", instance="a", path="two_rounds"}'
        values: 0+100x31
    alert_rule_test:
      - { eval_time: 15m, alertname: NuvaleSlowPath }
      - eval_time: 30m
        alertname: NuvaleSlowPath
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale }
            exp_annotations:
              summary: 100% of commits take two rounds.

  - name: a node lags when it stops, and not when it is scraped earlier
    interval: 1m
    input_series:
      - series: 'nuvale_committed_size{job="nuvale", instance="a"}'
        values: 500+1000x15
      - series: 'nuvale_committed_size{job="nuvale", instance="b"}'
        values: 0+1000x5 5000x9
    alert_rule_test:
      - { eval_time: 5m, alertname: NuvaleNodeLagging }
      - eval_time: 10m
        alertname: NuvaleNodeLagging
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: b }
            exp_annotations:
              summary: b is more than a minute behind the ledger.

  - name: a disk alerts by its trend, then by its level
    interval: 1m
    input_series:
      - series: 'nuvale_disk_free_bytes{job="nuvale", instance="a"}'
        values: 16000-100x120
      - series: 'nuvale_disk_size_bytes{job="nuvale", instance="a"}'
        values: 100000x120
      - series: 'nuvale_disk_free_bytes{job="nuvale", instance="b"}'
        values: 90000-1x120
      - series: 'nuvale_disk_size_bytes{job="nuvale", instance="b"}'
        values: 100000x120
    alert_rule_test:
      - eval_time: 70m
        alertname: NuvaleDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: The disk of a will be full within 7 days.
      - { eval_time: 70m, alertname: NuvaleDiskLow }
      - eval_time: 120m
        alertname: NuvaleDiskLow
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale, instance: a }
            exp_annotations:
              summary: The disk of a has 4% free.

  - name: the last node that goes down is critical, until one has finished its start
    interval: 1m
    input_series:
      - series: 'up{job="nuvale", instance="a"}'
        values: 0x15
      - series: 'up{job="nuvale", instance="b"}'
        values: 1x4 0x4 1x5
      - series: 'nuvale_available_voters{job="nuvale", instance="b"}'
        values: 6x4 stale _x7 6x2
    alert_rule_test:
      - { eval_time: 4m, alertname: NuvaleAllNodesDown }
      - eval_time: 6m
        alertname: NuvaleAllNodesDown
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: Every scraped node is down, starting or removed.
      - eval_time: 12m
        alertname: NuvaleAllNodesDown
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale }
            exp_annotations:
              summary: Every scraped node is down, starting or removed.
      - { eval_time: 14m, alertname: NuvaleAllNodesDown }

  - name: an operator who scrapes one node sees its lag
    interval: 1m
    input_series:
      - series: 'nuvale_lag_seconds{job="nuvale", instance="a"}'
        values: 0x4 60+60x9
      - series: 'nuvale_committed_size{job="nuvale", instance="a"}'
        values: 0+1000x4 4000x9
    alert_rule_test:
      - { eval_time: 5m, alertname: NuvaleNodeLagging }
      - eval_time: 9m
        alertname: NuvaleNodeLagging
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a is more than a minute behind the ledger.

  - name: a peer is unavailable if most nodes say so
    interval: 1m
    input_series:
      - series: 'nuvale_peer_available{job="nuvale", instance="a", peer="3"}'
        values: 0x20
      - series: 'nuvale_peer_available{job="nuvale", instance="b", peer="3"}'
        values: 1x9 0x10
      - series: 'nuvale_peer_available{job="nuvale", instance="c", peer="3"}'
        values: 1x20
    alert_rule_test:
      - { eval_time: 9m, alertname: NuvalePeerUnavailable }
      - eval_time: 16m
        alertname: NuvalePeerUnavailable
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, peer: "3" }
            exp_annotations:
              summary: Most scraped nodes find node 3 unavailable.

  - name: damage alerts for an hour, also if a start has found it
    interval: 1m
    input_series:
      - series: 'nuvale_storage_damage_found_total{job="nuvale", instance="a"}'
        values: 0x4 5x70
      - series: 'nuvale_uptime_seconds{job="nuvale", instance="a"}'
        values: 90000+60x75
      - series: 'nuvale_storage_damage_found_total{job="nuvale", instance="b"}'
        values: 5x75
      - series: 'nuvale_uptime_seconds{job="nuvale", instance="b"}'
        values: 10+60x75
    alert_rule_test:
      - eval_time: 10m
        alertname: NuvaleStorageDamaged
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a has found damaged data within an hour.
          - exp_labels: { severity: warning, job: nuvale, instance: b }
            exp_annotations:
              summary: b has found damaged data within an hour.
      - { eval_time: 70m, alertname: NuvaleStorageDamaged }

  - name: a long repair is no stalled one
    interval: 1m
    input_series:
      - series: 'nuvale_storage_damaged_blocks{job="nuvale", instance="a"}'
        values: 900-10x20 700x30
      - series: 'nuvale_storage_repaired_blocks_total{job="nuvale", instance="a"}'
        values: 0+10x20 200x30
    alert_rule_test:
      - { eval_time: 25m, alertname: NuvaleRepairStalled }
      - eval_time: 45m
        alertname: NuvaleRepairStalled
        exp_alerts:
          - exp_labels: { severity: critical, job: nuvale, instance: a }
            exp_annotations:
              summary: a has damaged data and repairs none of it.

  - name: a scrubber alerts if it stops or skips files, and not if it is off
    interval: 1m
    input_series:
      - series: 'nuvale_scrub_bytes_total{job="nuvale", instance="a"}'
        values: 0+100x10 1000x100
      - series: 'nuvale_scrub_rate_bytes_per_second{job="nuvale", instance="a"}'
        values: 100x110
      - series: 'nuvale_scrub_errors_total{job="nuvale", instance="b"}'
        values: 0x60 1x50
      - series: 'nuvale_scrub_bytes_total{job="nuvale", instance="c"}'
        values: 0x110
      - series: 'nuvale_scrub_rate_bytes_per_second{job="nuvale", instance="c"}'
        values: 0x110
    alert_rule_test:
      - { eval_time: 60m, alertname: NuvaleScrubIncomplete }
      - eval_time: 105m
        alertname: NuvaleScrubIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: The scrubber of a has stopped or skips files.
          - exp_labels: { severity: warning, job: nuvale, instance: b }
            exp_annotations:
              summary: The scrubber of b has stopped or skips files.

  - name: only lasting refusals alert
    interval: 1m
    input_series:
      - series: 'nuvale_budget_refusals_total{job="nuvale", instance="a"}'
        values: 0 50x9 60+10x10
    alert_rule_test:
      - { eval_time: 7m, alertname: NuvaleClientsRefused }
      - eval_time: 18m
        alertname: NuvaleClientsRefused
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a keeps refusing clients that exceed their share.

  - name: missing history alerts only if none arrives
    interval: 1m
    input_series:
      - series: 'nuvale_history_complete{job="nuvale", instance="a"}'
        values: 0x20
      - series: 'nuvale_history_fetched_bytes_total{job="nuvale", instance="a"}'
        values: 5x20
      - series: 'nuvale_history_complete{job="nuvale", instance="b"}'
        values: 0x20
      - series: 'nuvale_history_fetched_bytes_total{job="nuvale", instance="b"}'
        values: 0+5x20
    alert_rule_test:
      - eval_time: 20m
        alertname: NuvaleHistoryStalled
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a lacks history, and fetches none.

  - name: an incomplete key index alerts unless the node fetches history
    interval: 1m
    input_series:
      - series: 'nuvale_key_index_missing_entries{job="nuvale", instance="a"}'
        values: 5x20
      - series: 'nuvale_history_complete{job="nuvale", instance="a"}'
        values: 1x20
      - series: 'nuvale_key_index_missing_entries{job="nuvale", instance="b"}'
        values: 5x20
      - series: 'nuvale_history_complete{job="nuvale", instance="b"}'
        values: 0x20
    alert_rule_test:
      - eval_time: 20m
        alertname: NuvaleKeyIndexIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a cannot look up new idempotency keys.

  - name: an exposed enclave key alerts at once
    interval: 1m
    input_series:
      - series: 'nuvale_enclave_key_exposed{job="nuvale", instance="a"}'
        values: 1x2
      - series: 'nuvale_enclave_key_exposed{job="nuvale", instance="b"}'
        values: 0x2
    alert_rule_test:
      - eval_time: 1m
        alertname: NuvaleEnclaveKeyExposed
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: The user of a can read its enclave's key.

  - name: an upgrade may take some hours
    interval: 1m
    input_series:
      - series: 'nuvale_peers_of_other_versions{job="nuvale", instance="a"}'
        values: 2x420
    alert_rule_test:
      - { eval_time: 5h, alertname: NuvaleVersionsDiffer }
      - eval_time: 7h
        alertname: NuvaleVersionsDiffer
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale }
            exp_annotations:
              summary: The nodes run different releases.

  - name: an archive alerts on lasting errors, on any damage and on a backlog
    interval: 1m
    input_series:
      - series: 'nuvale_archive_errors_total{job="nuvale", instance="a", fault="throttled"}'
        values: 0+5x60
      - series: 'nuvale_archive_errors_total{job="nuvale", instance="b", fault="slow"}'
        values: 0x5 1x55
      - series: 'nuvale_archive_errors_total{job="nuvale", instance="b", fault="altered"}'
        values: 0x5 1x55
      - series: 'nuvale_archive_local_bytes{job="nuvale", instance="a"}'
        values: 90+1x60
      - series: 'nuvale_archive_max_local_bytes{job="nuvale", instance="a"}'
        values: 100x60
    alert_rule_test:
      - eval_time: 20m
        alertname: NuvaleArchiveErrors
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a, fault: throttled }
            exp_annotations:
              summary: Requests of a to its archive keep failing (throttled).
      - eval_time: 20m
        alertname: NuvaleArchiveDamaged
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: b }
            exp_annotations:
              summary: The archive of b has lost or altered an object.
      - { eval_time: 20m, alertname: NuvaleArchiveBehind }
      - eval_time: 50m
        alertname: NuvaleArchiveBehind
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a does not keep up with archiving, so its disk fills.

  - name: uploads that hang alert although their timeouts are minutes apart, until one succeeds
    interval: 1m
    input_series:
      - series: 'nuvale_archive_errors_total{job="nuvale", instance="a", fault="slow"}'
        values: 0 2 3 4x2 5x4 6x9 7x20
      - series: 'nuvale_archive_failing{job="nuvale", instance="a"}'
        values: 0 1x29 0x10
    alert_rule_test:
      - { eval_time: 10m, alertname: NuvaleArchiveErrors }
      - &hung_upload_alert
        eval_time: 12m
        alertname: NuvaleArchiveErrors
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a, fault: slow }
            exp_annotations:
              summary: Requests of a to its archive keep failing (slow).
      - { <<: *hung_upload_alert, eval_time: 30m }
      - { eval_time: 32m, alertname: NuvaleArchiveErrors }

  - name: a clock stays wrong, another is corrected, and block times stay ahead
    interval: 30s
    input_series:
      - series: 'nuvale_wrong_clock{job="nuvale", instance="a", node="1"}'
        values: 1x10
      - series: 'nuvale_wrong_clock{job="nuvale", instance="b", node="1"}'
        values: 1x10
      - series: 'nuvale_wrong_clock{job="nuvale", instance="a", node="2"}'
        values: 1 0x9
      - series: 'nuvale_block_time_ahead{job="nuvale", instance="a", node="0"}'
        values: 0x5 1x5
    alert_rule_test:
      - eval_time: 2m
        alertname: NuvaleClockWrong
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, node: "1" }
            exp_annotations:
              summary: The clock of node 1 differs from the cluster's by over 500 ms.
      - { eval_time: 2m, alertname: NuvaleBlockTimeAhead }
      - eval_time: 5m
        alertname: NuvaleBlockTimeAhead
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale }
            exp_annotations:
              summary: New entries get block times in the future, so exports of today lack them.

  - name: a key is refused once, and the security log loses a record
    interval: 30s
    input_series:
      - series: 'nuvale_security_refusals_total{job="nuvale", instance="a", kind="call"}'
        values: 0x3 1x20
      - series: 'nuvale_security_log_dropped_records_total{job="nuvale", instance="a"}'
        values: 0x3 1x20
    alert_rule_test:
      - { eval_time: 1m, alertname: NuvaleKeyRefused }
      - eval_time: 3m
        alertname: NuvaleKeyRefused
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a, kind: call }
            exp_annotations:
              summary: "a has refused a key's call: see its security log."
      - { eval_time: 10m, alertname: NuvaleKeyRefused }
      - eval_time: 3m
        alertname: NuvaleSecurityLogIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, job: nuvale, instance: a }
            exp_annotations:
              summary: a cannot write its security log.
