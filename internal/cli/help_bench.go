package cli

// benchFigures defines each scenario and the figures that it prints.
var benchFigures = map[string]string{
	"bench steady": `The network takes peak load for a wall minute. Every time counts from when a request was due to be sent.

  - ack_p50_ms, ack_p99_ms, ack_p999_ms, ack_max_ms: until it is answered, retries included.
  - slowest_call_ms: the longest from sending to the answer. The rest of ack_max_ms was spent waiting for one of --clients.
  - finality_excess_p99_s: until it is final at the worst outpost, less the floor.
  - final_at_payee_p50_s, final_p50_from_OUTPOST_s, final_p99_from_OUTPOST_s: until it is final at the payee's outpost, overall and for each pair of outposts.
  - spendable_p50_from_OUTPOST_s, spendable_p99_from_OUTPOST_s: until the payee can spend it. 100 payments are timed each wall second, to within 10 wall ms or 0.5%.
  - max_rss_bytes: the peak memory of the largest replica.

The floor is the least time that light allows. For a payment from p to be final at o, it is the largest lead(p) - lead(j) + light time(j, o) over all outposts j. Light times are the emulator's true ones, and include any wait for an actual contact.

Finality is timed on about 5,000 payments by polling each outpost every 10 wall ms, which adds up to 0.6 mission seconds. Beyond five outposts, the other probes are spaced out in proportion.`,

	"bench failover": `This is 'bench steady', while each outpost's leader in turn is killed and restarted, and later paused and resumed. A run needs 33 seconds to reach every outpost.

  - kill_gap_ms, pause_gap_ms: the longest time with no answer at that outpost, from the fault until after the old leader's return.`,

	"bench peak": `One outpost takes 4,000 payments a second in real time, half of them to or from one account. Clients send old payments again at the same rate. The leader is killed, and later paused, for three seconds each time. With --buildings, so is the rest of its building.

  - calm_call_p50_ms, calm_call_p99_ms: acknowledgements shortly before the first fault, counted from the sending, and so without the load's late timers. With --distance, floor_ms is one round trip between buildings and one sync.
  - kill_wait_ms, pause_wait_ms: the longest that any request waited.
  - kill_recovery_ms, pause_recovery_ms: from the fault until the median latency of every later quarter second is within twice calm_p50_ms.
  - takeover_command_ms, takeover_wait_ms: with --buildings a,a,b,b, the leader's building is lost for good, and the other takes over. These are from the start of that command until its end, and until the first answer.`,

	"bench holders": `One outpost takes 400 payments a second in real time. 10,000 holders wait for news at a follower, each with a token and an HTTP/1 connection. The follower is then killed, and all of them call the leader within half a second. The phases are alone, at_follower, reconnecting and at_leader.

  - ack_p99_PHASE_ms, news_p99_PHASE_ms: from when a payment was due until it is acknowledged, and until its payee sees it.
  - held_at_follower, held_at_leader, reconnect_s: how many holders waited, and how long they took to come back.
  - quiet_cores_PHASE: the leader's processor use with no payments.
  - refusal_p99_ms: the time to turn a holder away, if there are too many.`,

	"bench age": `One outpost is loaded to each of --sizes. A follower is down for the last 12 million payments, or --payments. It is then started three times: as it is (return), with a bit flipped in its history (flip) and with an empty disk (rebuild). Meanwhile 6,000 payments arrive each wall second.

  - PHASE_ms, PHASE_fetched_bytes: from the follower's start until it votes and has caught up, and what it fetched beyond the log.
  - PHASE_ack_p99_ms: payments' latency in that time, while the follower is down, and at rest.
  - stored_bytes, missed_bytes: a replica's history and keys, and their growth while the follower was down.
  - kept_bytes, archived_bytes, disk_bytes: with --disk, the follower's files, those that have left, and its whole data folder. No bit is flipped then.
  - restore_ms, restore_hot_bytes: from the loss of every disk until a payment is taken, and the files that were read from the vault first.`,

	"bench capacity": `Clients send 100 million payments as fast as they are answered, in batches of 4,000, with 8 batches in flight for each outpost. With --outposts 1 they send 50 million. With --batch 1, 512 clients send 3 million.

  - payments_per_s: the accepted payments, divided by the time that they took. That runs from the first request until every replica serves the last payment as final, less the longest light time.
  - overload_goodput_ratio: the rate accepted in the 10 seconds of --overload, divided by the earlier rate.`,

	"bench conjunction": `Mars's links go dark, and 483,840,000 payments are sent in batches, as fast as they are answered. That needs about 105 GB of disk. The load then drops to peak load, and reads and restarts are timed. Last, the channel between earth-1 and Mars returns unannounced, and Mars catches up under peak load.

  - catchup_s: from the channel's return until every earlier payment is final at every outpost.
  - catchup_floor_s: the true light time, plus the time to send the backlog at codec_bytes_per_payment and the channel's true rate. It allows for outages, loss and IP headers. The slower direction counts, so a small run's floor is the 46 minutes from Mars to Ceres by way of Earth.
  - catchup_over_floor: the ratio of those two.
  - credits_s: from the channel's return until Mars can spend every credit that was then at least 30 minutes old, sampled on about 64 accounts. It is left out after a shorter blackout.
  - details_s: with --references, from the channel's return until Mars has the details of every earlier payment to it.
  - find_p50_ms, find_p99_ms: with --references, the time to find a UETR or an invoice number among all accounts of an outpost, once the run is over. Every scenario gives them.
  - credits_spent_ahead: how many of those accounts, up to 3, then spent all their money before the entries arrived.
  - credits_excess_p99_s: from when a new payment to Mars was due until it can be spent, less the time that it and every watermark need to arrive. 20 are timed each wall second.
  - live_excess_p99_s: the same until Mars shows the payment, less the true light time over the links that are up.
  - wire_bytes_per_payment: all bytes put on the link to Mars in the catch-up, headers included, divided by the entries that Mars gained.
  - wire_over_coded: the bytes put on that link until one light time before Mars had caught up, divided by the coded size of those entries.
  - ack_p99_ms: from due to answered, during the catch-up.
  - mars_time: each stage's share of the catch-up, as Mars's busiest replica measured it. light, waiting_for_links, committing_steps, applying_steps and working add up to about 1. A step's work is taking_in and making_final, side by side. The other stages run beside those, and apply_over_2ms is the time by which commands took longer than 2 ms.
  - mars_cpu: the cores that this replica used once light had arrived, the garbage collector's share of them, and its collections.
  - read_p99_ms, statement_p99_ms: the time to read a balance, and a statement of 50 rows, at the worst outpost. Each is read 400 times, half of them for busy accounts.
  - restart_s: from starting a killed follower until it serves a linearizable read, at the worse of earth-1 and Mars.
  - max_rss_bytes, rss_at_10m_pending_bytes, rss_at_full_backlog_bytes: the memory of the largest replica.
  - history_bytes_per_payment, key_bytes_per_payment: disk use at the worst replica. A small run shows too little, since its keys are still in memory and the log.
  - codec_bytes_per_payment, codec_bytes_per_payment_real_stamps: a payment's coded size with stamps as close together as in this run, and with stamps spaced at 400 a second.
  - catchup_real_stamps_s: catchup_s, plus the time to send the difference between those sizes with the run's own overhead.

A sender learns one light time late that its link is back, and repeats its backlog until then. Below about 80 million payments, those repeats inflate the two wire figures.

--dark-rate adds the figures for finality and spending of 'bench steady'. --planned sends 400,000 payments a wall second by default, and adds those for finality in the blackout and its drain, with Mars left out of the headline. drain_finality_excess_p99_s and drain_finality_excess_max_s cover the drain alone.

No replica is told of a --trouble. Its times are mission time:

  - kill-sender, kill-receiver: the leader of earth-1, or of Mars, is killed.
  - blackout: the channel goes dark for 20 minutes.
  - dip: the channel has a tenth of its rate from minute 10 to 40.
  - lossy: the channel loses 40%.
  - deaf: the links from Mars are dark from minute 30 to 120.
  - drift, slow, flap, hiccup: the channel is longer, slower, on and off, or briefly dark.
  - wipe: a replica of earth-1 is wiped at full backlog. rebuild_s times its return, as restart_s does.`,

	"bench dated": `Ten million dated payments are left waiting on Mars, due over four years. Each of Mars's million accounts is then paid a wage, and all the wages fall due at one moment. Mars goes dark once they are final. The load of 'bench steady' runs in two spells of six wall seconds: before that moment, and while releasing.

  - dark_before_due_s, released_s: from the blackout's start until the wages are due, and from then until the last is released.
  - ack_p99_SPELL_ms, ack_max_SPELL_ms: from due to answered at Mars. The spells are called before and releasing.
  - waiting, dated_per_s: how many payments were left waiting, and how fast they were accepted.`,

	"bench codec": `Given a trace, it reads only payments.csv, and doesn't check funds. It stamps each row at its at_ms, but never before the stream's previous row. Finding a trace's retries takes up to about 80 bytes of memory a payment.

  - bytes_per_payment: the coded size, without frames or parity.
  - bytes_per_payment_by_stream, bytes_per_payment_from_start: the same for each stream, and over both halves of all streams.
  - encoded_per_s, decoded_per_s: payments a second on one core, without training.
  - retries, invalid_rows: rows left out for repeating their payer's key, and for an impossible payee, amount or memo.`,
}
