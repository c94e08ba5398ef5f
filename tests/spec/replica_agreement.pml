/* What is published, recorded and saved when each shard has two replicas, for spin. replica_delivery.pml shows that
 * frames and reports arrive, and protocol.pml that the log has one history, so both are taken for granted here.
 *
 * Two shards exchange frames in every tick. One replica may compute one tick wrongly, and the error spreads to whoever
 * takes its frames. Apart from that, cells remember only whether the one live input has reached them. Ticks count from
 * 1.
 *
 * Whatever was sent stays readable for ever, so a receiver may take either replica's frames or report, as late as it
 * likes. The leader may drop a replica of each shard, and may roll back, with nobody dead. A dropped replica runs on,
 * as far as was sealed by then.
 * The old generation does not, since it could have done the same before the rollback, but its reports can still be
 * published. The leader remembers no report, as if it had always just taken over, and the one gateway stands for every
 * publisher.
 *
 * Defining a name that starts with BUG_ plants a mistake, and one that starts with CLAIM_ asserts more than we promise.
 * test_protocol.py expects a counterexample for each.
 */
#ifndef TICKS
#define TICKS 2
#endif
/* How many of the shards have two replicas. The first shard is the last to lose its second. */
#ifndef PAIRS
#define PAIRS 2
#endif
/* How many times each of these may happen. Only DROPS may be more than 1. */
#ifndef CORRUPTIONS
#define CORRUPTIONS 1
#endif
#ifndef DROPS
#define DROPS 2
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif
#ifndef INPUTS
#define INPUTS 0
#endif
#ifndef GATEWAY_RESTARTS
#define GATEWAY_RESTARTS 0
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0
#endif
#define NONE 0

/* Workers 0 and 1 are the replicas of the first shard, and 2 and 3 those of the second. Generations count from 0. */
#define only(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define ABSENT ((PAIRS < 1) * only(1) | (PAIRS < 2) * only(3))
#define larger(a, b) ((a) > (b) -> (a) : (b))

/* A report is a set of these. A shard's state is the two that are in STATE, and so are its frames. */
#define WRONG 1
#define IGNITED 2
#define STATE 3
#define BEGAN_WRONG 4    /* stands for the inherited digest */
#define APPLIED_WRONG 8  /* stands for the ledger */
#define DONE 16

/* The shards are alike and so are the sides, so only this worker need ever be the corrupt one. */
#define CORRUPTIBLE 0
#define ITS_PARTNER 1

/* A tick's summary holds the states of both shards. */
#define summary(first, second) (DONE | ((first) & STATE) | ((second) & STATE) << 2)
#define state_in(sum, shard) (((sum) >> 2 * (shard)) & STATE)
#define is_wrong(sum) ((state_in(sum, 0) | state_in(sum, 1)) & WRONG)

typedef Log {
  bit term;
  bit generation;
  byte horizon;
  byte replay_through;
  byte recorded;
  byte highest_recorded;
  byte settled
}

typedef Gateway {
  Log view;
  bit has_log, halted, has_answered_last_tick;
  byte tick;               /* the last that it published in this generation */
  byte shown[TICKS + 1];   /* the summary with which it first published each tick */
  byte earliest_answer;
  byte alarm_from, alarm_tick /* an alarm that is on its way to the leader */
}

Gateway gateway;
Log etcd;
Log deposed; /* what a deposed leader still believes */
byte records[TICKS + 1];
byte dropped = ABSENT; /* in this generation */
byte horizon_at_drop[2];
byte last_disputable; /* the later of those, until that tick is recorded */
byte input_tick;
byte saved_tick, restarted_after;
byte doubted_from; /* an alarm in the log says that the ticks from here through doubted_through may be wrong */
byte doubted_through;

byte stepped[4];
byte reports[(ROLLBACKS + 1) * TICKS * 4];
#define report(generation, tick, w) reports[((generation) * TICKS + (tick) - 1) * 4 + (w)]

/* What has happened so far. Once the faults have ended, only those steps are taken that the design guarantees. */
bit calm;
byte drops, gateway_restarts;
bit corrupted, corrupted_generation;
bit corrupt_one_left; /* it was dropped, or its generation ended */
bit partner_dropped;
bit evidence_lost; /* a gateway restarted after it had published a wrong tick */

/* These mean nothing between steps. */
hidden byte each, this_tick, own, taken, first_report, second_report, sum, doubt;
hidden byte record_is_right, checkpoint_is_right, checkpoint_is_undoubted;

/* What clients have seen. */
byte highest_published, last_answer;
byte first_wrong, last_wrong;

#define reference(tick) (input_tick != NONE && input_tick <= (tick) -> IGNITED : 0)

inline copy(to, from) {
  to.term = from.term;
  to.generation = from.generation;
  to.horizon = from.horizon;
  to.replay_through = from.replay_through;
  to.recorded = from.recorded;
  to.highest_recorded = from.highest_recorded;
  to.settled = from.settled
}

/* ---- The checks that the leader and the gateway share ---- */

#define follows(one, shard, before) (!((one) & BEGAN_WRONG) == !(state_in(before, shard) & WRONG) && \
                                     !((one) & APPLIED_WRONG) == !(state_in(before, 1 - (shard)) & WRONG))
#ifdef BUG_AGREEMENT_REPLACES_LEDGER
#define adds_up(first, second, before) true
#else
#define adds_up(first, second, before) (follows(first, 0, before) && follows(second, 1, before))
#endif
#define differ(one, other) ((one) != NONE && (other) != NONE && (one) != (other))
#define began_apart(one, other) (differ(one, other) && (((one) ^ (other)) & (BEGAN_WRONG | APPLIED_WRONG)))

/* If the two results did not begin alike, the error is older than the tick that shows it. It may then be in the
 * records, which nobody compares once a replica is dropped. Other publishers may be further on than the one that saw
 * it. */
#if defined(BUG_DOUBT_FROM_THE_DIFFERENCE)
#define first_in_doubt(tick, began_alike, log) (tick)
#elif defined(BUG_RECORDS_ARE_BEYOND_DOUBT)
#define first_in_doubt(tick, began_alike, log) ((tick) <= log.recorded -> (tick) : log.recorded + 1)
#else
#define first_in_doubt(tick, began_alike, log) ((began_alike) || (tick) <= log.settled -> (tick) : log.settled + 1)
#endif
#ifdef BUG_DOUBT_ENDS_AT_THE_DIFFERENCE
#define last_in_doubt(tick) (tick)
#else
#define last_in_doubt(tick) larger(etcd.horizon - 1, etcd.replay_through)
#endif

/* No alarm is false, and a later one widens the range of ticks that may be wrong. */
inline log_alarm(from, tick) {
  assert(corrupted);
#ifdef CLAIM_NO_SAVED_TICK_IS_DOUBTED
  checkpoint_is_undoubted = from > saved_tick;
  assert(checkpoint_is_undoubted);
#endif
#ifdef CLAIM_NO_DOUBTED_RECORD_IS_WRONG
  record_is_right = from > etcd.recorded || !is_wrong(records[from]);
  assert(record_is_right);
#endif
  doubted_from = (doubted_from == NONE || from < doubted_from -> from : doubted_from);
  doubted_through = larger(doubted_through, last_in_doubt(tick))
}

/* ---- Replicas ---- */

#define previous(w) report(etcd.generation, stepped[me], w)
#define starts_from_checkpoint (stepped[me] == restarted_after)
#define may_step(source) (!has(ABSENT, me) && stepped[me] + 1 < (has(dropped, me) -> horizon_at_drop[me / 2] : etcd.horizon) && \
                          (starts_from_checkpoint || previous(source) != NONE))
#define may_fail (CORRUPTIONS && !calm && me == CORRUPTIBLE && !corrupted)

inline step_tick(source, error) {
  own = (starts_from_checkpoint -> state_in(records[restarted_after], me / 2) : previous(me));
  taken = (starts_from_checkpoint -> state_in(records[restarted_after], 1 - me / 2) : previous(source));
  stepped[me]++;
  report(etcd.generation, stepped[me], me) = (DONE | (own & STATE) | (own & WRONG) * BEGAN_WRONG | error |
                                              (taken & WRONG) * (WRONG | APPLIED_WRONG) |
                                              (input_tick == stepped[me]) * IGNITED)
}

inline step_wrongly(source) {
  corrupted = true;
  corrupted_generation = etcd.generation;
  corrupt_one_left = has(dropped, CORRUPTIBLE);
  partner_dropped = has(dropped, ITS_PARTNER);
  step_tick(source, WRONG)
}

proctype replica(byte me) {
end:
  do
  :: d_step { may_step(me ^ 2) -> step_tick(me ^ 2, 0) }
  :: d_step { may_step(me ^ 3) -> step_tick(me ^ 3, 0) }
  :: d_step { may_fail && may_step(me ^ 2) -> step_wrongly(me ^ 2) }
  :: d_step { may_fail && may_step(me ^ 3) -> step_wrongly(me ^ 3) }
  od
}

/* ---- The leader ---- */

#define running (doubted_from == NONE)
#define awaited(w) report(etcd.generation, etcd.recorded + 1, w)

/* These take the first worker of a shard. */
#ifdef BUG_RECORD_ON_FIRST_REPORTS
#define all_reported(w) (awaited(w) != NONE || awaited(w + 1) != NONE)
#else
#define all_reported(w) ((has(dropped, w) || awaited(w) != NONE) && (has(dropped, w + 1) || awaited(w + 1) != NONE))
#endif
#if defined(BUG_RECORD_ON_FIRST_REPORTS) || defined(BUG_RECORD_FROM_DROPPED_REPLICA)
#define agreed(w) (awaited(w) != NONE -> awaited(w) : awaited(w + 1))
#else
#define agreed(w) (has(dropped, w) -> awaited(w + 1) : awaited(w))
#endif
#define disputed(w) (!has(dropped, w) && !has(dropped, w + 1) && differ(awaited(w), awaited(w + 1)))

inline record() {
  this_tick = etcd.recorded + 1;
  first_report = agreed(0);
  second_report = agreed(2);
  sum = summary(first_report, second_report);
  if
  :: disputed(0) || disputed(2) || !adds_up(first_report, second_report, records[this_tick - 1]) ||
     differ(sum, records[this_tick]) ->
     doubt = first_in_doubt(this_tick, !began_apart(awaited(0), awaited(1)) && !began_apart(awaited(2), awaited(3)) &&
                            adds_up(first_report, second_report, records[this_tick - 1]), etcd);
     log_alarm(doubt, this_tick)
  :: else ->
     records[this_tick] = sum;
     record_is_right = !is_wrong(sum);
     assert(record_is_right || partner_dropped);
     etcd.recorded = this_tick;
     last_disputable = (this_tick >= last_disputable -> NONE : last_disputable);
     etcd.settled = (last_disputable == NONE -> this_tick : etcd.settled);
     etcd.highest_recorded = larger(etcd.highest_recorded, this_tick)
  fi
}

/* Any replica may be its shard's writer, since one that was dropped after the order may finish its upload. */
#ifdef BUG_SAVE_BEFORE_AGREEMENT
#define tick_to_save (etcd.recorded + 1)
#else
#define tick_to_save etcd.recorded
#endif
#define chunk(writer) report(0, tick_to_save, writer)
#if defined(BUG_SAVE_BEFORE_AGREEMENT) || defined(BUG_CHUNKS_ARE_NOT_CHECKED)
#define matches_record(one, other) true
#else
#define matches_record(one, other) (summary(chunk(one), chunk(other)) == records[tick_to_save])
#endif
/* A design that is not built: after a drop, a tick is saved only if spares compute it alike from the saved tick. */
#ifdef RECOMPUTE_BEFORE_SAVING
#define is_confirmed (dropped == ABSENT || \
                      records[tick_to_save] == summary(reference(tick_to_save), reference(tick_to_save)))
#else
#define is_confirmed true
#endif
/* A run that rests cannot wait for the tick after its last, nor any run for a gateway that is away. */
#if defined(BUG_SAVE_BEFORE_A_DROP_IS_SETTLED)
#define is_settled true
#elif defined(NEVER_RESTS)
#define is_settled (last_disputable == NONE)
#else
#define is_settled (last_disputable == NONE || etcd.recorded + 1 == etcd.horizon)
#endif
#ifdef GATEWAY_STAYS
#define is_compared (gateway.view.recorded == etcd.recorded && !gateway.halted)
#else
#define is_compared true
#endif
#define may_save(one, other) (is_confirmed && is_settled && is_compared && \
  running && !calm && etcd.generation == 0 && saved_tick < tick_to_save && \
  tick_to_save < TICKS && chunk(one) != NONE && chunk(other) != NONE && matches_record(one, other))

inline save(one, other) {
  sum = summary(chunk(one), chunk(other));
  saved_tick = tick_to_save;
  checkpoint_is_right = !is_wrong(sum);
#ifdef CLAIM_NO_WRONG_TICK_IS_SAVED
  assert(checkpoint_is_right);
#endif
  assert(checkpoint_is_right || partner_dropped)
}

#define may_drop(w) (running && !calm && drops < DROPS && !has(dropped, w) && !has(dropped, (w) ^ 1))
#define in_corrupt_generation (corrupted && corrupted_generation == etcd.generation)

inline drop(w) {
  drops++;
  horizon_at_drop[(w) / 2] = etcd.horizon;
  last_disputable = etcd.horizon;
  dropped = dropped | only(w);
  corrupt_one_left = corrupt_one_left || (in_corrupt_generation && w == CORRUPTIBLE);
  partner_dropped = partner_dropped || (in_corrupt_generation && w == ITS_PARTNER)
}

inline roll_back() {
#ifdef BUG_REPLAY_ONLY_WHAT_WAS_RECORDED
  etcd.replay_through = etcd.recorded;
#else
  etcd.replay_through = larger(etcd.horizon - 1, 0);
#endif
  etcd.generation = 1;
  etcd.horizon = saved_tick;
  etcd.recorded = saved_tick;
  etcd.settled = saved_tick;
  last_disputable = NONE; horizon_at_drop[0] = NONE; horizon_at_drop[1] = NONE;
  restarted_after = saved_tick;
  for (each : 0 .. 3) { stepped[each] = saved_tick }
  dropped = ABSENT;
  corrupt_one_left = corrupted
}

#ifdef BUG_INPUT_FOLLOWS_THE_RECORDS
#define new_input_tick (larger(etcd.horizon, etcd.highest_recorded) + 1)
#else
#define new_input_tick (larger(etcd.horizon, etcd.replay_through) + 1)
#endif

proctype leader() {
end:
  do
  :: d_step { running && etcd.horizon <= TICKS -> etcd.horizon++ }
  :: d_step {
       running && INPUTS && !calm && input_tick == NONE && new_input_tick <= TICKS ->
       input_tick = new_input_tick;
       assert(input_tick > highest_published)
     }
  :: d_step { running && etcd.recorded < TICKS && all_reported(0) && all_reported(2) -> record() }
  :: d_step { may_save(0, 2) -> save(0, 2) }
  :: d_step { may_save(0, 3) -> save(0, 3) }
  :: d_step { may_save(1, 2) -> save(1, 2) }
  :: d_step { may_save(1, 3) -> save(1, 3) }
  :: d_step { may_drop(CORRUPTIBLE) -> drop(CORRUPTIBLE) }
  :: d_step { may_drop(ITS_PARTNER) -> drop(ITS_PARTNER) }
  :: d_step { may_drop(3) -> drop(3) } /* the second shard's replicas are alike */
  :: d_step { running && !calm && etcd.generation < ROLLBACKS -> roll_back() }
  :: d_step { !calm && etcd.term < TAKEOVERS -> copy(deposed, etcd); etcd.term++ }
  od
}

/* ---- The gateway ---- */

inline raise_alarm(differing, began_alike) {
  gateway.halted = true;
  gateway.alarm_from = first_in_doubt(differing, began_alike, gateway.view);
  gateway.alarm_tick = differing
}

inline tell_clients(at, what) {
  assert((state_in(what, 0) & IGNITED) == reference(at) && (state_in(what, 1) & IGNITED) == reference(at));
  gateway.shown[at] = what;
  highest_published = larger(highest_published, at);
  if
  :: is_wrong(what) -> first_wrong = (first_wrong == NONE || at < first_wrong -> at : first_wrong);
                       last_wrong = larger(last_wrong, at)
  :: else
  fi
}

/* In the worst case a client asks whenever it could get an answer. */
inline answer() {
  if
  :: !gateway.halted && gateway.tick >= gateway.earliest_answer && gateway.tick >= gateway.view.replay_through ->
     assert(gateway.tick >= last_answer);
     last_answer = gateway.tick;
     gateway.has_answered_last_tick = (gateway.tick == TICKS)
  :: else
  fi
}

#define next_report(w) report(gateway.view.generation, gateway.tick + 1, w)
#define is_sealed (gateway.tick + 1 < gateway.view.horizon)
/* A design that was set aside, since every tick would wait for the slower replica and for the leader. */
#ifdef PUBLISH_ONLY_RECORDS
#define may_publish(one, other) false
#else
#define may_publish(one, other) (!gateway.halted && is_sealed && next_report(one) != NONE && next_report(other) != NONE)
#endif

inline publish(one, other) {
  this_tick = gateway.tick + 1;
  first_report = next_report(one);
  second_report = next_report(other);
  sum = summary(first_report, second_report);
  if
  :: !adds_up(first_report, second_report, gateway.shown[this_tick - 1]) || differ(sum, gateway.shown[this_tick]) ->
     raise_alarm(this_tick, adds_up(first_report, second_report, gateway.shown[this_tick - 1]))
  :: else -> gateway.tick = this_tick; tell_clients(this_tick, sum); answer()
  fi
}

#if defined(BUG_NEW_GATEWAY_ANSWERS_AT_ONCE)
#define earliest_answer_after(log) 0
#elif defined(BUG_NEW_GATEWAY_WAITS_FOR_THE_HORIZON)
#define earliest_answer_after(log) log.horizon
#else
#define earliest_answer_after(log) larger(log.horizon - 1, 0)
#endif
#ifdef BUG_GATEWAY_TRUSTS_THE_RECORD
#define contradicts(at) false
#else
#define contradicts(at) differ(gateway.shown[at], records[at])
#endif

/* Nobody reads these reports again, and clearing them lets spin merge equivalent states. */
inline forget_old_generation() {
  for (each : 0 .. 4 * TICKS - 1) { reports[each] = (gateway.view.generation -> NONE : reports[each]) }
}

/* It compares the records with what it has published, even if they come with an alarm. */
inline hear(log) {
  gateway.earliest_answer = (gateway.has_log -> gateway.earliest_answer : earliest_answer_after(log));
  gateway.has_log = true;
  gateway.tick = (log.generation == gateway.view.generation -> larger(gateway.tick, log.recorded) : log.recorded);
  copy(gateway.view, log);
  forget_old_generation();
  for (this_tick : 1 .. log.highest_recorded) {
    if
    :: !gateway.halted && contradicts(this_tick) -> raise_alarm(this_tick, true)
    :: !gateway.halted && gateway.shown[this_tick] == NONE -> tell_clients(this_tick, records[this_tick])
    :: else
    fi
  }
  gateway.halted = gateway.halted || (log.term == etcd.term && !running);
  answer()
}

/* Its supervisor remembers what it has published, unless their whole machine restarts. */
inline restart_gateway() {
  gateway_restarts++;
  evidence_lost = (first_wrong != NONE);
  gateway.view.term = 0; gateway.view.generation = 0; gateway.view.horizon = 0; gateway.view.replay_through = 0;
  gateway.view.recorded = 0; gateway.view.highest_recorded = 0; gateway.view.settled = 0;
#ifndef GATEWAY_REMEMBERS
  for (this_tick : 1 .. TICKS) { gateway.shown[this_tick] = NONE }
#endif
  gateway.has_log = false; gateway.halted = false; gateway.has_answered_last_tick = false;
  gateway.tick = 0; gateway.earliest_answer = 0; gateway.alarm_from = NONE; gateway.alarm_tick = NONE
}

#define is_news(log) (!gateway.halted && log.term >= gateway.view.term && (!gateway.has_log || \
  log.term > gateway.view.term || log.generation != gateway.view.generation || log.horizon > gateway.view.horizon || \
  log.recorded > gateway.view.recorded || (log.term == etcd.term && !running)))

/* A leader updates a new gateway process only after it has proved, by a write, that it still leads. */
#ifdef BUG_DEPOSED_LEADER_FEEDS_NEW_GATEWAY
#define listens_to_deposed (etcd.term > 0)
#else
#define listens_to_deposed (etcd.term > 0 && gateway.has_log)
#endif

proctype gateway_process() {
end:
  do
  :: d_step { is_news(etcd) -> hear(etcd) }
  :: d_step { !calm && listens_to_deposed && is_news(deposed) -> hear(deposed) }
  :: d_step { may_publish(0, 2) -> publish(0, 2) }
  :: d_step { may_publish(0, 3) -> publish(0, 3) }
  :: d_step { may_publish(1, 2) -> publish(1, 2) }
  :: d_step { may_publish(1, 3) -> publish(1, 3) }
  :: d_step {
       gateway.alarm_from != NONE ->
       log_alarm(gateway.alarm_from, gateway.alarm_tick);
       gateway.alarm_from = NONE;
       gateway.alarm_tick = NONE
     }
  :: d_step { !calm && gateway_restarts < GATEWAY_RESTARTS -> restart_gateway() }
  od
}

/* ---- Second reports ---- */

#define replicas_differ(log) (at > log.recorded && \
                              (differ(report(log.generation, at, 0), report(log.generation, at, 1)) || \
                               differ(report(log.generation, at, 2), report(log.generation, at, 3))))

#define replicas_began_alike(log) (!began_apart(report(log.generation, at, 0), report(log.generation, at, 1)) && \
                                   !began_apart(report(log.generation, at, 2), report(log.generation, at, 3)))

/* A publisher may see a difference in any tick that is not recorded yet, or may never get the second report. */
proctype compare(byte at) {
end:
  do
  :: d_step {
       !calm && running && replicas_differ(etcd) ->
       doubt = first_in_doubt(at, replicas_began_alike(etcd), etcd);
       log_alarm(doubt, at)
     }
  :: d_step {
       !calm && !gateway.halted && at < gateway.view.horizon && replicas_differ(gateway.view) ->
       raise_alarm(at, replicas_began_alike(gateway.view))
     }
  od
}

/* ---- The end of a run ---- */

/* A wrong tick escapes if its replica's partner is dropped, or if all who could compare it with the right one are
 * gone. */
#ifdef CLAIM_ONLY_A_DROPPED_PARTNER_HIDES_AN_ERROR
#define may_escape partner_dropped
#else
#define may_escape (partner_dropped || (corrupt_one_left && evidence_lost))
#endif

/* An alarm withdraws the records and the checkpoints after this tick. A start of all processes goes on from one of the
 * checkpoints that are left, and must repeat the records that are. An error never heals, so the last stands for all. */
#define last_undoubted (doubted_from > etcd.highest_recorded -> etcd.highest_recorded : doubted_from - 1)
#ifdef BUG_RESUME_FROM_A_DOUBTED_TICK
#define last_standing larger(last_undoubted, saved_tick)
#elif defined(BUG_DOUBTED_RECORDS_STAND)
#define last_standing (saved_tick < doubted_from -> etcd.highest_recorded : last_undoubted)
#else
#define last_standing last_undoubted
#endif

init {
  bool wrong_ticks_are_doubted, resumes_rightly, reaches_the_end;
  atomic {
    for (each : 0 .. 3) { run replica(each) }
    for (each : 1 .. TICKS) { run compare(each) }
    run leader();
    run gateway_process()
  }
  calm = true;
  timeout;
  d_step {
    wrong_ticks_are_doubted = (first_wrong == NONE ||
                               (!running && doubted_from <= first_wrong && last_wrong <= doubted_through));
    assert(wrong_ticks_are_doubted || may_escape);
    resumes_rightly = running || !is_wrong(records[last_standing]);
    assert(resumes_rightly);
    reaches_the_end = etcd.recorded == TICKS && gateway.has_answered_last_tick;
    assert(reaches_the_end || !running)
  }
}
