# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: one of two outposts has been down since scraping began
    interval: 10s
    input_series:
      - {series: 'up{job="meridian", instance="e1", outpost="earth"}', values: 1x30}
      - {series: 'up{job="meridian", instance="e2", outpost="earth"}', values: 0x30}
      - {series: 'meridian_has_majority{job="meridian", instance="e1", outpost="earth"}', values: 1x30}
      - {series: 'up{job="meridian", instance="m1", outpost="mars"}', values: 0x30}
    alert_rule_test:
      - eval_time: 2m
        alertname: MeridianOutpostDown
        exp_alerts: &mars
          - exp_labels: {severity: page, outpost: mars}
            exp_annotations: {summary: "No replica of mars answers, so it has no majority"}

  - name: one of two outposts goes down, and targets have no label for it
    interval: 10s
    input_series:
      - {series: 'up{job="meridian", instance="e1"}', values: 1x30}
      - {series: 'meridian_has_majority{job="meridian", instance="e1", outpost="earth"}', values: 1x30}
      - {series: 'up{job="meridian", instance="m1"}', values: 1x5 0x24}
      - {series: 'meridian_has_majority{job="meridian", instance="m1", outpost="mars"}', values: 1x5 stale}
    alert_rule_test:
      - {eval_time: 50s, alertname: MeridianOutpostDown, exp_alerts: []}
      - {eval_time: 2m, alertname: MeridianOutpostDown, exp_alerts: *mars}

  - name: a renewed certificate can't be used
    interval: 10s
    input_series:
      - {series: 'meridian_alarm{instance="m1", outpost="mars", kind="certificates"}', values: 1x60}
      - {series: 'meridian_certificate_expiry_seconds{instance="m1", outpost="mars"}', values: 9000000x60}
    alert_rule_test:
      - eval_time: 6m
        alertname: MeridianCertificateUnusable
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars}
            exp_annotations: {summary: "A replica at mars can't use its certificate file; `meridian status` says why"}

  - name: one outpost holds unclaimed money, until it is paid on
    interval: 10s
    input_series:
      - {series: 'meridian_alarm{instance="m1", outpost="mars", kind="unclaimed"}', values: 0x5 1x11 0x12}
      - {series: 'meridian_alarm{instance="m2", outpost="mars", kind="unclaimed"}', values: 0x5 1x11 0x12}
      - {series: 'meridian_alarm{instance="e1", outpost="earth", kind="unclaimed"}', values: 0x30}
      - {series: 'meridian_alarm{instance="e1", outpost="earth", kind="clock"}', values: 1x30}
    alert_rule_test:
      - {eval_time: 30s, alertname: MeridianUnclaimedMoney, exp_alerts: []}
      - eval_time: 2m
        alertname: MeridianUnclaimedMoney
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars}
            exp_annotations: {summary: "mars holds money in an account whose opening was lost in a restore"}
      - {eval_time: 4m, alertname: MeridianUnclaimedMoney, exp_alerts: []}
