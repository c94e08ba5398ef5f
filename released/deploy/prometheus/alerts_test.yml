# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: no targets at all
    interval: 10s
    input_series: []
    alert_rule_test:
      - eval_time: 1m
        alertname: TickgridUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No gateway answers.}

  - name: one gateway that is cut off is no halt, but two that agree are
    interval: 10s
    input_series:
      - {series: 'tickgrid_run_state{state="halted",instance="a"}', values: 1x20}
      - {series: 'tickgrid_run_state{state="halted",instance="b"}', values: 0x9 1x10}
    alert_rule_test:
      - {eval_time: 90s, alertname: TickgridHalted}
      - eval_time: 140s
        alertname: TickgridHalted
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The run is halted. `tickgrid status` says why.}

  - name: a saved tick that stands still while ticks go on
    interval: 10s
    input_series:
      - {series: tickgrid_run_tick, values: 0+100x60}
      - {series: tickgrid_run_saved_tick, values: 0+100x20 2000x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: TickgridNotSaving}
      - eval_time: 7m
        alertname: TickgridNotSaving
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Ticks go on but none is saved, so a crash would cost minutes."}

  - name: a tick that stands while the gateways disagree, until the run has finished
    interval: 10s
    input_series:
      - {series: 'tickgrid_run_tick{instance="a"}', values: 0+100x30 3000x60}
      - {series: 'tickgrid_run_tick{instance="restarted"}', values: 0+100x30 -1x60}
      - {series: 'tickgrid_run_state{state="finished",instance="a"}', values: 0x70 1x20}
    alert_rule_test:
      - {eval_time: 7m, alertname: TickgridStanding}
      - eval_time: 9m
        alertname: TickgridStanding
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The tick has not risen for minutes. `tickgrid status` says why.}
      - {eval_time: 13m, alertname: TickgridStanding}

  - name: protection that comes back by itself is no alert, but protection that stays away is
    interval: 10s
    input_series:
      - {series: 'tickgrid_run_unprotected_shards{instance="a"}', values: 0 1x3 0x9 2x20}
      - {series: 'tickgrid_run_unprotected_shards{instance="cut off"}', values: 0 1x13 3x20}
    alert_rule_test:
      - {eval_time: 40s, alertname: TickgridUnprotected}
      - {eval_time: 2m, alertname: TickgridUnprotected}
      - eval_time: 4m
        alertname: TickgridUnprotected
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Shards with only one replica: 2. Losing such a replica means a rollback."}

  - name: one gateway of two that is down, until the other is too
    interval: 10s
    input_series:
      - {series: 'up{job="tickgrid",instance="a"}', values: 0x30}
      - {series: 'up{job="tickgrid",instance="b"}', values: 1x14 0x15}
    alert_rule_test:
      - eval_time: 2m
        alertname: TickgridGatewayDown
        exp_alerts:
          - exp_labels: {severity: warning, job: tickgrid, instance: a}
            exp_annotations: {summary: "The gateway at a does not answer, so clients depend on the others."}
      - {eval_time: 4m, alertname: TickgridGatewayDown}
