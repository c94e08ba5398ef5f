# docs/operating/monitoring.md says what to do about each of these.
groups:
  - name: tickgrid-run
    rules:
      - alert: TickgridUnreachable
        expr: max(up{job="tickgrid"}) == 0 or max(absent(up{job="tickgrid"}))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway answers.

      - alert: TickgridGatewayDown
        expr: up{job="tickgrid"} == 0 and on () max(up{job="tickgrid"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway at {{ $labels.instance }} does not answer, so clients depend on the others.

      - alert: TickgridUnprotected
        expr: min(tickgrid_run_unprotected_shards) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shards with only one replica: {{ $value }}. Losing such a replica means a rollback."

      - alert: TickgridHalted
        expr: min(tickgrid_run_state{state="halted"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The run is halted. `tickgrid status` says why.

      - alert: TickgridNotStarting
        expr: min(sum by (instance) (tickgrid_run_state{state=~"starting|recovering"})) == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The run has been starting or recovering for minutes. `tickgrid status` says what it waits for.

      # Whatever the gateways say of its state, and whether or not they agree.
      - alert: TickgridStanding
        expr: >
          max(tickgrid_run_tick) <= max(max_over_time(tickgrid_run_tick[1m] offset 30s))
          unless max(tickgrid_run_state{state="finished"}) == 1
          unless (max(tickgrid_run_period_seconds) > 120 and max(changes(tickgrid_run_tick[2h])) > 0)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The tick has not risen for minutes. `tickgrid status` says why.

      - alert: TickgridFallingBehind
        expr: max(tickgrid_run_lateness_seconds) > 5 and max(tickgrid_run_state{state="running"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Ticks are {{ $value | humanizeDuration }} behind their schedule. Add machines.

      - alert: TickgridNotSaving
        expr: max(changes(tickgrid_run_saved_tick[2m])) == 0 and max(changes(tickgrid_run_tick[2m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Ticks go on but none is saved, so a crash would cost minutes.

      - alert: TickgridRollingBack
        expr: max(delta(tickgrid_run_generation[10m])) > 2.5
        labels: {severity: warning}
        annotations:
          summary: The run keeps going back to its saved tick. Some machine's workers keep dying.

      - alert: TickgridUnbalanced
        expr: >
          max(tickgrid_run_max_busy_seconds / tickgrid_run_mean_busy_seconds) > 1.5
          and max(tickgrid_run_max_busy_seconds) > 0.5 * max(tickgrid_run_period_seconds > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The busiest worker works {{ $value | humanize }} times as long as the mean.

      - alert: TickgridEtcdDamaged
        expr: max(tickgrid_run_damaged_etcd_members) > 0
        labels: {severity: warning}
        annotations:
          summary: The database of an etcd member is damaged. `tickgrid status` says which.

      - alert: TickgridEtcdVoterMissing
        expr: max(tickgrid_run_missing_etcd_members) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An etcd member is down, cut off or without a vote. `tickgrid status` says which.

      - alert: TickgridCopiesMissing
        expr: max(tickgrid_run_missing_copies) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The saved tick and the archives lack {{ $value }} copies. Add or mend a store.

      - alert: TickgridSavedTickGivenUp
        expr: max(tickgrid_run_given_up_tick) >= 0
        labels: {severity: warning}
        annotations:
          summary: Saved tick {{ $value }} lost every copy of a chunk, and the run went back further.

  - name: tickgrid-roles
    rules:
      # These two need the stores' and the coordinators' own pages, which are scraped only after `init --open-metrics`.
      - alert: TickgridDiskErrors
        expr: increase(tickgrid_disk_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The store at {{ $labels.instance }} cannot read or write its disk.

      - alert: TickgridEtcdSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tickgrid_etcd_transaction_seconds_bucket[2m]))) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: etcd takes {{ $value | humanizeDuration }} to seal ticks. Give it a quieter disk.
