rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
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
