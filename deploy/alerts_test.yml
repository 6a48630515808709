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

  - name: a pass ends four minutes early, and a planned gap of 16 hours follows
    interval: 1m
    input_series:
      - {series: 'meridian_finality_lag_seconds{instance="e1", outpost="earth"}', values: 1320+60x965}
      - {series: 'meridian_link_dark{instance="e1", outpost="earth", to="mars"}', values: 0 1x964}
      - {series: 'meridian_watermark_overdue_seconds{instance="e1", outpost="earth", stream="mars"}', values: 0+60x4 240x960}
      - {series: 'meridian_contact_missed_seconds{instance="e1", outpost="earth", from="mars"}', values: 0+60x4 0x960}
    alert_rule_test:
      - {eval_time: 4m, alertname: MeridianContactMissed, exp_alerts: []}
      - {eval_time: 16h, alertname: MeridianContactMissed, exp_alerts: []}
      - {eval_time: 16h, alertname: MeridianFinalityStalled, exp_alerts: []}
      - {eval_time: 16h, alertname: MeridianStreamFallingBehind, exp_alerts: []}

  - name: an outpost works through a backlog for three hours, and then stands still
    interval: 1m
    input_series:
      - {series: 'meridian_finality_lag_seconds{instance="m1", outpost="mars"}', values: 1200000-5000x180 300060+60x120}
      - {series: 'meridian_watermark_overdue_seconds{instance="m1", outpost="mars", stream="earth"}', values: 0+60x301}
      - {series: 'meridian_alarm{instance="m1", outpost="mars", kind="stalled"}', values: 0x234 1x66}
    alert_rule_test:
      - {eval_time: 3h, alertname: MeridianFinalityStalled, exp_alerts: []}
      - {eval_time: 3h, alertname: MeridianStreamFallingBehind, exp_alerts: []}
      - eval_time: 4h
        alertname: MeridianFinalityStalled
        exp_alerts:
          - exp_labels: {severity: page, outpost: mars}
            exp_annotations: {summary: "Finality at mars has stood still for over an hour longer than the links explain; `meridian status` says what it waits for"}
      - {eval_time: 5h, alertname: MeridianStreamFallingBehind, exp_alerts: []}

  - name: a link carries half of what is paid
    interval: 1m
    input_series:
      - {series: 'meridian_finality_lag_seconds{instance="m1", outpost="mars"}', values: 1320+30x240}
      - {series: 'meridian_watermark_overdue_seconds{instance="m1", outpost="mars", stream="earth"}', values: 0+30x240}
    alert_rule_test:
      - eval_time: 4h
        alertname: MeridianStreamFallingBehind
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars, stream: earth}
            exp_annotations: {summary: "earth is falling behind at mars, by 2h 0m 0s more than the links explain"}

  - name: a disk fills, whatever a replica that has just started makes of it
    interval: 1m
    input_series:
      - {series: 'meridian_disk_days{instance="m1", outpost="mars"}', values: 20x90}
      - {series: 'meridian_disk_days{instance="m2", outpost="mars"}', values: 20x90}
      - {series: 'meridian_disk_days{instance="m3", outpost="mars"}', values: 20x30 Inf Inf Inf 900x57}
      - {series: 'meridian_disk_days{instance="e1", outpost="earth"}', values: 400x90}
      - {series: 'meridian_disk_days{instance="e2", outpost="earth"}', values: 400x90}
      - {series: 'meridian_disk_days{instance="e3", outpost="earth"}', values: 1x90}
      # Two estimates that disagree are not averaged into silence.
      - {series: 'meridian_disk_days{instance="c1", outpost="ceres"}', values: 2x90}
      - {series: 'meridian_disk_days{instance="c2", outpost="ceres"}', values: 900x90}
    alert_rule_test:
      - eval_time: 80m
        alertname: MeridianDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: ceres}
            exp_annotations: {summary: "A disk at ceres fills in 2 days"}
          - exp_labels: {severity: ticket, outpost: mars}
            exp_annotations: {summary: "A disk at mars fills in 20 days"}

  - name: one disk of three is smaller, and fills
    interval: 1m
    input_series:
      - {series: 'meridian_disk_days{instance="m1", outpost="mars"}', values: 2x480}
      - {series: 'meridian_disk_days{instance="m2", outpost="mars"}', values: 900x480}
      - {series: 'meridian_disk_days{instance="m3", outpost="mars"}', values: 900x480}
    alert_rule_test:
      - eval_time: 450m
        alertname: MeridianDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars}
            exp_annotations: {summary: "A disk at mars fills in 2 days"}

  - name: a contact plan is running out
    interval: 1m
    input_series:
      - {series: 'meridian_alarm{instance="m1", outpost="mars", kind="contact_plan"}', values: 0x5 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: MeridianContactPlanEnding
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars}
            exp_annotations: {summary: "The contact plan at mars needs replacing; `meridian status` says why"}

  - name: a link carries less than is paid
    interval: 1m
    input_series:
      - {series: 'meridian_alarm{instance="e1", outpost="earth", kind="overload"}', values: 0x5 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: MeridianLinkOverloaded
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: earth}
            exp_annotations: {summary: "A link from earth carries less than is paid; `meridian status` says how much more it needs"}

  - name: a pass of two hours never comes, and the next one does
    interval: 1m
    input_series:
      - {series: 'meridian_alarm{instance="e1", outpost="earth", kind="stalled"}', values: 0x60 1x119 0x10}
      - {series: 'meridian_watermark_overdue_seconds{instance="e1", outpost="earth", stream="mars"}', values: 0+60x120 7200x60 0x10}
      - {series: 'meridian_contact_missed_seconds{instance="e1", outpost="earth", from="mars"}', values: 0+60x120 7200x60 0x10}
      # Only one replica gets the datagrams of this link.
      - {series: 'meridian_contact_missed_seconds{instance="e1", outpost="earth", from="ceres"}', values: 0+60x190}
      - {series: 'meridian_contact_missed_seconds{instance="e2", outpost="earth", from="ceres"}', values: 0x190}
    alert_rule_test:
      - {eval_time: 15m, alertname: MeridianContactMissed, exp_alerts: []}
      - eval_time: 18m
        alertname: MeridianContactMissed
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: earth, from: mars}
            exp_annotations: {summary: "earth has heard nothing from mars in 18m 0s of booked contact"}
      - eval_time: 3h
        alertname: MeridianFinalityStalled
        exp_alerts:
          - exp_labels: {severity: page, outpost: earth}
            exp_annotations: {summary: "Finality at earth has stood still for over an hour longer than the links explain; `meridian status` says what it waits for"}
      - {eval_time: 185m, alertname: MeridianContactMissed, exp_alerts: []}

  - name: replicas that don't vote for over 15 minutes, and one that is only restarted
    interval: 1m
    input_series:
      # m1 keeps exiting while it rejoins.
      - {series: 'up{job="meridian",instance="m1",outpost="mars"}', values: '0x7 1x7 0x7'}
      - {series: 'meridian_role{job="meridian",instance="m1",outpost="mars",role="rejoining"}', values: '_x8 1x7 stale'}
      # m2 is cut off from its peers.
      - {series: 'up{job="meridian",instance="m2",outpost="mars"}', values: '1x23'}
      - {series: 'meridian_role{job="meridian",instance="m2",outpost="mars",role="candidate"}', values: '1x23'}
      - {series: 'meridian_has_majority{job="meridian",instance="m2",outpost="mars"}', values: '0x23'}
      - {series: 'up{job="meridian",instance="m3",outpost="mars"}', values: '1x9 0 1x12'}
      - {series: 'meridian_role{job="meridian",instance="m3",outpost="mars",role="follower"}', values: '1x9 stale 1x12'}
      - {series: 'meridian_has_majority{job="meridian",instance="m3",outpost="mars"}', values: '1x9 stale 1x12'}
    alert_rule_test:
      - eval_time: 20m
        alertname: MeridianReplicaNotVoting
        exp_alerts:
          - exp_labels: {severity: ticket, outpost: mars, instance: m1}
            exp_annotations: {summary: "m1 is not voting, so one more failure may stop its outpost"}
          - exp_labels: {severity: ticket, outpost: mars, instance: m2}
            exp_annotations: {summary: "m2 is not voting, so one more failure may stop its outpost"}

  - name: a vault that is out of reach for minutes, and one that is mended at once
    interval: 15s
    input_series:
      - {series: 'meridian_alarm{instance="m1",outpost="mars",kind="vault"}', values: 0x3 1x12 0x8}
      - {series: 'meridian_alarm{instance="m2",outpost="mars",kind="vault"}', values: 0x25}
      - {series: 'meridian_alarm{instance="e1",outpost="earth",kind="vault"}', values: 0x10 1 1 0x12}
    alert_rule_test:
      - eval_time: 3m
        alertname: MeridianVault
        exp_alerts:
          - exp_labels: {severity: page, outpost: mars}
            exp_annotations: {summary: "The vault of mars is missing, behind, damaged or ahead of its disks, so payments may have stopped or be at risk; `meridian status` says which"}
      - {eval_time: 5m, alertname: MeridianVault, exp_alerts: []}
