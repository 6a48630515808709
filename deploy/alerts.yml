# Example Prometheus rules for one outpost or several. docs/runbook.md says what to do about each.
# They take the scrape job to be named "meridian". With several outposts, give each
# one's targets the label "outpost", as prometheus.yml does.
groups:
  - name: meridian
    rules:
      - alert: MeridianNoMajority
        expr: max by (outpost) (meridian_has_majority) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.outpost }} has no majority, and turns payments away"

      # A replica that is down serves no metric, so its outpost is known by its target's
      # label. The second half covers targets with no such label, by what they served before.
      - alert: MeridianOutpostDown
        expr: |
          max by (outpost) (up{job="meridian"}) == 0
          or (
            max by (outpost) (max_over_time(meridian_has_majority[7d]))
            unless max by (outpost) (meridian_has_majority)
          )
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No replica of {{ or $labels.outpost \"any outpost\" }} answers, so it has no majority"

      # Only the replica's own labels are kept, so the wait goes on while the reason changes.
      - alert: MeridianReplicaNotVoting
        expr: |
          group by (outpost, instance) (
            up{job="meridian"} == 0 or meridian_has_majority == 0 or meridian_role{role!~"leader|follower"} == 1
          )
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not voting, so one more failure may stop its outpost"

      - alert: MeridianFinalityStalled
        expr: max by (outpost) (meridian_alarm{kind="stalled"}) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Finality at {{ $labels.outpost }} has stood still for over an hour longer than the links explain; `meridian status` says what it waits for"

      # A stream that falls ever further behind without stopping finality: its link is too slow
      # for the load, or it has gone dark during another outpost's planned conjunction.
      # The metric has light time, planned gaps and planned conjunctions taken off already.
      - alert: MeridianStreamFallingBehind
        expr: |
          min by (outpost, stream) (meridian_watermark_overdue_seconds) > 3600
          and min by (outpost, stream) (delta(meridian_watermark_overdue_seconds[15m])) > 0
          unless on (outpost) max by (outpost) (delta(meridian_finality_lag_seconds[15m])) < 0
          unless on (outpost) max by (outpost) (meridian_alarm{kind="stalled"}) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.stream }} is falling behind at {{ $labels.outpost }}, by {{ $value | humanizeDuration }} more than the links explain"

      # Only booked time counts, so a planned gap adds nothing. After a pass that never
      # came, this keeps firing until the link is heard again.
      - alert: MeridianContactMissed
        expr: min by (outpost, from) (meridian_contact_missed_seconds) > 900
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} has heard nothing from {{ $labels.from }} in {{ $value | humanizeDuration }} of booked contact"

      - alert: MeridianContactPlanEnding
        expr: max by (outpost) (meridian_alarm{kind="contact_plan"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The contact plan at {{ $labels.outpost }} needs replacing; `meridian status` says why"

      - alert: MeridianLinkOverloaded
        expr: max by (outpost) (meridian_alarm{kind="overload"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A link from {{ $labels.outpost }} carries less than is paid; `meridian status` says how much more it needs"

      - alert: MeridianFork
        expr: max by (outpost) (meridian_alarm{kind="fork"}) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.outpost }} has seen a fork, and has stopped finalizing"

      - alert: MeridianDiverged
        expr: max by (outpost) (meridian_alarm{kind="diverged"}) == 1
        labels: {severity: page}
        annotations:
          summary: "No majority of the replicas at {{ $labels.outpost }} agrees, so it turns payments and reads away"

      - alert: MeridianUpgradeNeeded
        expr: max by (outpost) (meridian_alarm{kind="upgrade_needed"}) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.outpost }} makes nothing final until it or another outpost is upgraded"

      - alert: MeridianRecovering
        expr: max by (outpost) (meridian_alarm{kind="recovering"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} was restored, and turns payments and reads away until every outpost has answered"

      - alert: MeridianAwaitingRestore
        expr: max by (outpost) (meridian_alarm{kind="awaiting_restore"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} makes nothing final until another outpost's restore has ended"

      - alert: MeridianCoverUnsettled
        expr: max by (outpost) (meridian_alarm{kind="covered"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} has covered credits that were lost in a restore, and that debt is not settled"

      - alert: MeridianUnclaimedMoney
        expr: max by (outpost) (meridian_alarm{kind="unclaimed"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} holds money in an account whose opening was lost in a restore"

      - alert: MeridianUnforwardedMoney
        expr: max by (outpost) (meridian_alarm{kind="unforwarded"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} holds money in a closed account that it can't forward"

      - alert: MeridianCurrency
        expr: max by (outpost) (meridian_alarm{kind="currency"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} lacks the currency that another outpost has named"

      - alert: MeridianHistory
        expr: max by (outpost) (meridian_alarm{kind="history"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} has too few copies of its old data, or can't read some of it"

      - alert: MeridianArchive
        expr: max by (outpost) (meridian_alarm{kind="archive"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} can't move old files off its disks, or has one copy of those that have left"

      - alert: MeridianOneBuilding
        expr: max by (outpost) (meridian_alarm{kind="buildings"}) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} depends on one of its buildings"

      - alert: MeridianDataSetAside
        expr: max by (outpost) (meridian_alarm{kind="set_aside"}) == 1
        labels: {severity: page}
        annotations:
          summary: "A replica of {{ $labels.outpost }} has set aside data that may have payments which the others lack"

      - alert: MeridianEntriesGivenUp
        expr: max by (outpost) (meridian_alarm{kind="given_up"}) == 1
        labels: {severity: page}
        annotations:
          summary: "A replica of {{ $labels.outpost }} lists acknowledged payments that another outpost's restore has dropped"

      - alert: MeridianCarriedHistory
        expr: max by (outpost) (meridian_alarm{kind="carried"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.outpost }} can't use the history that was carried to it"

      - alert: MeridianVault
        expr: max by (outpost) (meridian_alarm{kind="vault"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The vault of {{ $labels.outpost }} is missing, behind, damaged or ahead of its disks, so payments may have stopped or be at risk; `meridian status` says which"

      - alert: MeridianReceiverDown
        expr: max by (outpost) (meridian_alarm{kind="receiver"}) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The receiver of {{ $labels.outpost }} is down, so its links depend on its leader's machine"

      - alert: MeridianSlowReplica
        expr: max by (outpost, replica) (meridian_replica_sick) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.replica }} is alive but sick; `meridian status` says why"

      - alert: MeridianOutpostClock
        expr: max by (outpost) (meridian_alarm{kind="clock"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The machines' clocks at {{ $labels.outpost }} have moved over an hour from the outpost's"

      - alert: MeridianReplicaClock
        expr: abs(meridian_clock_offset_seconds) > 60
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a minute from its outpost's"

      - alert: MeridianDiskFull
        expr: max by (outpost) (meridian_alarm{kind="disk"}) == 1
        labels: {severity: page}
        annotations:
          summary: "A disk at {{ $labels.outpost }} is nearly full; payments stop if no majority has room"

      # Each replica judges by the growth since it started, so one that is new may have
      # no estimate, which is +Inf, or a wild one. The alert fires if at least half of the
      # estimates are short, and shows the longest of the short ones. One disk may be smaller
      # than the others, so a lone estimate counts too, once it has been short for six hours.
      - alert: MeridianDiskFilling
        expr: |
          max by (outpost) (meridian_disk_days < 30)
          and 2 * count by (outpost) (meridian_disk_days < 30) >= count by (outpost) (meridian_disk_days < +Inf)
          or max by (outpost) (meridian_disk_days and max_over_time(meridian_disk_days[6h]) < 30 and meridian_disk_days offset 6h)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "A disk at {{ $labels.outpost }} fills in {{ $value | humanize }} days"

      - alert: MeridianCertificateUnusable
        expr: max by (outpost) (meridian_alarm{kind="certificates"}) == 1 unless min by (outpost) (meridian_certificate_expiry_seconds) < 30 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A replica at {{ $labels.outpost }} can't use its certificate file; `meridian status` says why"

      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expiry_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}; run `meridian certs renew`"
