# docs/operate/runbooks.md says what to do about each alert. Test with: promtool test rules alerts.test.yml
groups:
  - name: nuvale
    rules:
      - alert: NuvaleEvidenceFound
        expr: max by (job, node) (nuvale_broken_enclave) == 1
        labels:
          severity: critical
        annotations:
          summary: The enclave of node {{ $labels.node }} has signed conflicting statements.

      - alert: NuvaleGuaranteeLost
        expr: count by (job) (max by (job, node) (nuvale_broken_enclave)) > min by (job) (nuvale_max_faulty)
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} enclaves are broken, which is more than the ledger tolerates. It may have forked."

      # The best-connected node counts, because one that is cut off sees too few copies.
      - alert: NuvaleHistoryAtRisk
        expr: min by (job) (nuvale_history_at_risk and topk by (job) (1, nuvale_connected_peers)) == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Too few nodes have the whole ledger. Erase no disk.

      # Every other critical alert needs a running node.
      - alert: NuvaleAllNodesDown
        expr: count by (job) (up{job=~"nuvale.*"}) unless count by (job) (nuvale_available_voters)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Every scraped node is down, starting or removed.

      # The best-connected node counts, because a minority that is cut off stops nothing.
      - alert: NuvaleQuorumLost
        expr: max by (job) (nuvale_available_voters - nuvale_quorum) < 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Fewer nodes than a quorum can vote, so appends have stopped.

      - alert: NuvaleQuorumAtRisk
        expr: max by (job) (nuvale_available_voters - nuvale_quorum) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: One more failed node stops appends.

      - alert: NuvaleCommitsStalled
        expr: max by (job) (nuvale_commits_stalled) == 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Entries are waiting and none commits, although a quorum can vote.

      - alert: NuvaleNodeDown
        expr: up{job=~"nuvale.*"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not respond."

      - alert: NuvaleNodeNotReady
        expr: nuvale_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz has the cause."

      # Notices another operator's node, and one that is wrong about itself.
      - alert: NuvalePeerUnavailable
        expr: avg by (job, peer) (nuvale_peer_available) < 0.5
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Most scraped nodes find node {{ $labels.peer }} unavailable.

      - alert: NuvaleSlowPath
        expr: >
          sum by (job) (rate(nuvale_commits_total{path="two_rounds"}[5m]))
          / sum by (job) (rate(nuvale_commits_total[5m])) > 0.9
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of commits take two rounds."

      # The second term compares with the past, because nodes are scraped at different instants.
      - alert: NuvaleNodeLagging
        expr: >
          nuvale_lag_seconds > 60
          or nuvale_committed_size < on (job) group_left max by (job) (nuvale_committed_size offset 1m)
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind the ledger."

      - alert: NuvaleClockWrong
        expr: max by (job, node) (nuvale_wrong_clock) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The clock of node {{ $labels.node }} differs from the cluster's by over 500 ms."

      - alert: NuvaleBlockTimeAhead
        expr: max by (job) (nuvale_block_time_ahead) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: New entries get block times in the future, so exports of today lack them.

      - alert: NuvaleDiskFilling
        expr: predict_linear(nuvale_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within 7 days.

      - alert: NuvaleDiskLow
        expr: nuvale_disk_free_bytes / nuvale_disk_size_bytes < 0.05
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free.

      # The second term covers damage that a start finds before the first scrape.
      - alert: NuvaleStorageDamaged
        expr: >
          increase(nuvale_storage_damage_found_total[1h]) > 0
          or nuvale_storage_damage_found_total > 0 and nuvale_uptime_seconds < 3600
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has found damaged data within an hour."

      - alert: NuvaleRepairStalled
        expr: >
          nuvale_storage_damaged_blocks > 0 and increase(nuvale_storage_repaired_blocks_total[10m]) == 0
          or nuvale_storage_damaged_index_pages > 0 and increase(nuvale_storage_rebuilt_index_pages_total[10m]) == 0
          or nuvale_storage_damaged_files > 0 and increase(nuvale_storage_repaired_blocks_total[10m]) == 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has damaged data and repairs none of it."

      - alert: NuvaleScrubIncomplete
        expr: >
          increase(nuvale_scrub_errors_total[1h]) > 0
          or increase(nuvale_scrub_bytes_total[1h]) == 0 and nuvale_scrub_rate_bytes_per_second > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: The scrubber of {{ $labels.instance }} has stopped or skips files.

      - alert: NuvaleHistoryStalled
        expr: nuvale_history_complete == 0 and rate(nuvale_history_fetched_bytes_total[5m]) == 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} lacks history, and fetches none."

      # A rebuild reads 8 days of the log, which takes about 35 minutes per TB.
      - alert: NuvaleKeyIndexIncomplete
        expr: nuvale_key_index_missing_entries > 0 and nuvale_history_complete == 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot look up new idempotency keys."

      # The timeout of an upload doubles when it expires, so `slow` errors can be over 5 minutes apart.
      - alert: NuvaleArchiveErrors
        expr: >
          increase(nuvale_archive_errors_total{fault!~"missing|truncated|altered"}[5m]) > 0
          or (increase(nuvale_archive_errors_total{fault="slow"}[1h]) > 0 and ignoring (fault) nuvale_archive_failing == 1)
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Requests of {{ $labels.instance }} to its archive keep failing ({{ $labels.fault }}).

      - alert: NuvaleArchiveDamaged
        expr: >
          sum without (fault) (increase(nuvale_archive_errors_total{fault=~"missing|truncated|altered"}[1h])) > 0
          or nuvale_archive_damaged_files > 0
        labels:
          severity: warning
        annotations:
          summary: The archive of {{ $labels.instance }} has lost or altered an object.

      - alert: NuvaleArchiveBehind
        expr: >-
          nuvale_archive_failing == 1
          or (nuvale_archive_local_bytes > nuvale_archive_max_local_bytes unless nuvale_archive_retained_bytes > 0)
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not keep up with archiving, so its disk fills."

      - alert: NuvaleClientsRefused
        expr: rate(nuvale_budget_refusals_total[2m]) > 0 or rate(nuvale_overload_refusals_total[2m]) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps refusing clients that exceed their share."

      - alert: NuvaleKeyRefused
        expr: increase(nuvale_security_refusals_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has refused a key's {{ $labels.kind }}: see its security log."

      - alert: NuvaleSecurityLogIncomplete
        expr: increase(nuvale_security_log_dropped_records_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot write its security log."

      - alert: NuvaleEnclaveKeyExposed
        expr: nuvale_enclave_key_exposed == 1
        labels:
          severity: warning
        annotations:
          summary: The user of {{ $labels.instance }} can read its enclave's key.

      - alert: NuvaleVersionsDiffer
        expr: max by (job) (nuvale_peers_of_other_versions) > 0
        for: 6h
        labels:
          severity: warning
        annotations:
          summary: The nodes run different releases.
