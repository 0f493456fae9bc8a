# Prometheus's rules for Understudy. Every gateway reports the whole system, so scrape two or three
# of them under one `job` whose name begins with "understudy". `docs/operations.md` has the remedies.
groups:
  - name: understudy
    rules:
      # The machine and the rack of each node, once however many gateways are scraped.
      - record: node:understudy_node_info
        expr: topk by (job, node) (1, max by (job, node, machine, rack) (understudy_node_info))

      - alert: UnderstudyUnreachable
        expr: max by (job) (up{job=~"understudy.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No gateway gives metrics. They may be down, or the council may have no majority.

      - alert: UnderstudyRowsRefused
        expr: min by (job) (understudy_clusters{cover="refusing"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Some rows are refused. `understudy status` says which node to start.

      - alert: UnderstudyCouncilHasNoMajority
        expr: avg by (job) (max by (job, node) (understudy_serving{node=~"council-.*"})) < 0.5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Most of the council's members are not serving. Start them.

      - alert: UnderstudyCommitsOnOneDisk
        expr: max by (job, node) (understudy_slices_on_one_disk) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Some commits are only on the disk of {{ $labels.node }}. Start its peers.

      - alert: UnderstudyNeedsAnOperator
        expr: max by (job) (understudy_healing{kind="alerts"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Healing or a resize has stopped. `understudy status` says why.

      # By default healing begins after 20 minutes, and takes about as long for 400 GB a worker.
      - alert: UnderstudyOneCopyForLong
        expr: min by (job) (understudy_clusters{cover="one_copy"}) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: For an hour, some cluster has been one failure from refusing rows.

      - alert: UnderstudyNodesNotServing
        expr: >
          count by (job, machine, rack) (
            node:understudy_node_info and on (job, node) max by (job, node) (understudy_serving) == 0
          )
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} of the nodes on {{ $labels.machine }} are down or catching up."

      - alert: UnderstudyDiskNearlyFull
        expr: >
          min by (job, machine, rack) (
            node:understudy_node_info * on (job, node) group_left
            min by (job, node) (understudy_free_disk_bytes)
          ) < sum by (job, machine, rack) (
            node:understudy_node_info * on (job, node) group_left
            max by (job, node) (understudy_stored_bytes)
          ) / 4
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ $labels.machine }} has {{ humanize1024 $value }}B free, which is less than a quarter
            of what it stores.

      - alert: UnderstudyFollowerHasStopped
        expr: max by (job) (understudy_following{state="stopped"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The second site cannot apply the next backup. `understudy status` says why.

      - alert: UnderstudyBackupIsOld
        expr: >
          min by (job) (understudy_backup_age_seconds) > 26 * 3600
          or (max by (job) (understudy_clusters) unless on (job) understudy_backup_age_seconds
          unless on (job) understudy_following > 0)
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: No backup that began within the last day has finished.

      - alert: UnderstudyStatementsFail
        expr: >
          sum by (job, class) (
            max by (job, node, class) (rate(understudy_errors_total{class=~"53|58|XX"}[5m]))
          ) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Statements keep failing with SQLSTATEs of class {{ $labels.class }}.
