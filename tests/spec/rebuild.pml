/* How a crew takes the place of a shard's only worker, and keeps its tiles, for spin.
 *
 * Three shards lie in a row, and neighbours exchange frames in every tick. Ticks count from 1. The first shard's worker,
 * the suspect, may crash at any moment and lose what it has not delivered, or it may only be slow, and run on without
 * hearing of any rebuild. The other two never fail. The far one is the crew, and may be ticks ahead of the shard that it
 * replays. With FORWARDS=1 it also needs the suspect's messages, which the near one passes on.
 *
 * The leader may suspect wrongly, and may give an attempt up, as a takeover does. A takeover also forgets the reports
 * that nobody can send again. The replay is one step, since it is a pure function of the saved tick and the near
 * worker's log, and that log may give way at any time. A whole tick is published at any later time.
 *
 * Defining a name that starts with BUG_ plants a mistake. test_protocol.py expects a counterexample for each.
 */
#ifndef TICKS
#define TICKS 4
#endif
#ifndef FORWARDS
#define FORWARDS 0
#endif
#ifndef DOUBTS
#define DOUBTS 2
#endif
#define LOOKAHEAD 3

#define SUSPECT 0
#define NEAR 1
#define FAR 2
#define NEVER 99
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define smaller(a, b) ((a) < (b) -> (a) : (b))

byte stepped[3];
byte whole[3]; /* it has held this tick with its neighbours' messages */
byte reported[3];
bit will_crash, crashed;
bit has_half; /* the near worker has one of the suspect's two frames of the tick that it awaits */
byte log_lacks_through;
byte forwarded;   /* a bit for each tick in which the near worker had the suspect's own frames */
byte passed_over; /* the last tick in which it had not */
byte inheritance; /* the tick of what the far worker has rebuilt */

byte horizon = 2, recorded, saved, rebuilt_from = NEVER; /* the log */
byte published, stood_in, doubts;                        /* the leader */
bit is_ordered, is_replayed, is_right, is_verified, needs_rollback; /* the attempt */
byte from_tick, last_tick, crew_stepped, crew_whole;

#define is_rebuilt (rebuilt_from != NEVER)
#define has_suspect(tick) (tick < rebuilt_from)

/* ---- Workers ---- */

#define awaits(w) (whole[w] < stepped[w])
#define has_sent(w, tick) (stepped[w] >= tick && tick >= recorded)
#define suspect_has_sent(tick) (!crashed && has_sent(SUSPECT, tick))
#define crew_has_sent(tick) (tick > last_tick && tick <= crew_stepped)
#define may_step(w) (!awaits(w) && stepped[w] + 1 < horizon)
#define near_may_finish (awaits(NEAR) && has_sent(FAR, stepped[NEAR]))
#define is_forwarded(tick) (whole[NEAR] >= tick && (forwarded >> tick & 1))
#define far_has_suspects(tick) (!FORWARDS || !has_suspect(tick) || is_forwarded(tick) || crew_has_sent(tick))

hidden byte is_from_one_source, holds_its_ranges;

inline finish_with_crew() {
#ifdef BUG_FRAMES_OF_CREW_AND_SUSPECT_MIX
  is_from_one_source = !has_half;
#else
  is_from_one_source = true;
#endif
  assert(is_from_one_source);
  assert(is_right);
  has_half = false;
  whole[NEAR]++;
  passed_over = FORWARDS * whole[NEAR]
}

proctype workers() {
end:
  do
  :: d_step { !crashed && may_step(SUSPECT) && has_suspect(stepped[SUSPECT] + 1) -> stepped[SUSPECT]++ }
  :: d_step { !crashed && awaits(SUSPECT) && has_sent(NEAR, stepped[SUSPECT]) -> whole[SUSPECT]++ }
  :: d_step { !crashed && reported[SUSPECT] < stepped[SUSPECT] -> reported[SUSPECT]++ }
  :: d_step { will_crash && !crashed -> crashed = true }

  :: d_step { may_step(NEAR) -> stepped[NEAR]++; reported[NEAR]++ }
  :: d_step { awaits(NEAR) && !has_half && suspect_has_sent(stepped[NEAR]) -> has_half = true }
  :: d_step { near_may_finish && has_half && suspect_has_sent(stepped[NEAR]) ->
              has_half = false; whole[NEAR]++; forwarded = forwarded | FORWARDS << whole[NEAR] }
  :: d_step { near_may_finish && crew_has_sent(stepped[NEAR]) -> finish_with_crew() }
  :: d_step { near_may_finish && !has_suspect(stepped[NEAR]) -> whole[NEAR]++ }
  :: d_step { !is_rebuilt && log_lacks_through == 0 && stepped[NEAR] > 0 -> log_lacks_through = stepped[NEAR] }

  :: d_step { may_step(FAR) ->
              stepped[FAR]++;
              reported[FAR]++;
              holds_its_ranges = stepped[FAR] != rebuilt_from || inheritance + 1 == rebuilt_from;
              assert(holds_its_ranges) }
  :: d_step { awaits(FAR) && has_sent(NEAR, stepped[FAR]) && far_has_suspects(stepped[FAR]) -> whole[FAR]++ }
  od
}

/* ---- The crew ---- */

#ifdef BUG_CREW_GOES_ON_UNVERIFIED
#define may_go_on is_replayed
#else
#define may_go_on is_verified
#endif

proctype crew() {
end:
  do
  :: d_step { is_ordered && !is_replayed ->
              is_replayed = true;
              is_right = log_lacks_through <= from_tick || last_tick == from_tick;
              crew_stepped = last_tick;
              crew_whole = last_tick }
  :: d_step { may_go_on && crew_whole == crew_stepped && crew_stepped + 1 < horizon -> crew_stepped++ }
  :: d_step { crew_whole < crew_stepped && crew_stepped <= stepped[NEAR] -> crew_whole++ }
  :: d_step { is_verified && inheritance == 0 && crew_whole + 1 == horizon -> inheritance = crew_whole }
  od
}

/* ---- The leader ---- */

#define survivors_reported smaller(reported[NEAR], reported[FAR])
#define lost_shard_reported(by) (larger(by, recorded) + 1 >= rebuilt_from -> TICKS : larger(by, recorded))
#define agreed smaller(survivors_reported, lost_shard_reported(reported[SUSPECT]))
#define whole_tick smaller(survivors_reported, lost_shard_reported(larger(reported[SUSPECT], stood_in)))

#if defined(BUG_CREWS_TICKS_ARE_RECORDED)
#define may_record (recorded < published)
#else
#define may_record (recorded < smaller(agreed, published) && !(is_ordered && recorded > last_tick))
#endif
#define may_save (!is_rebuilt && saved < recorded && saved < smaller(smaller(whole[NEAR], whole[FAR]), whole[SUSPECT]))
#ifdef BUG_SEALING_GOES_ON
#define may_seal true
#else
#define may_seal (!is_ordered)
#endif

#ifdef BUG_PASSED_OVER_WORKER_IS_TRUSTED
#define is_lost crashed
#else
#define is_lost (crashed || passed_over >= larger(recorded, 1))
#endif
#define may_order (!is_rebuilt && !is_ordered && !needs_rollback && agreed > 0 && saved + 1 < horizon)

inline order() {
  is_ordered = true;
  inheritance = 0;
  from_tick = saved;
#ifdef BUG_CREW_SKIPS_THE_AGREED_TICK
  last_tick = agreed
#else
  last_tick = larger(saved, agreed - 1)
#endif
}

inline end_attempt() {
  is_ordered = false;
  is_replayed = false;
  is_right = false;
  is_verified = false;
  from_tick = 0;
  last_tick = 0;
  crew_stepped = 0;
  crew_whole = 0
}

inline take_over() {
  doubts++;
  published = recorded;
  stood_in = 0;
  reported[SUSPECT] = (crashed -> smaller(recorded, reported[SUSPECT]) : reported[SUSPECT]);
  end_attempt()
}

#ifdef BUG_SURVIVORS_NEED_NOT_REST
#define survivors_rest true
#else
#define survivors_rest (whole[NEAR] >= inheritance && whole[FAR] >= inheritance)
#endif
#ifdef BUG_ENTRY_IS_AHEAD_OF_THE_RECORD
#define all_is_published true
#else
#define all_is_published (published >= inheritance)
#endif

proctype leader() {
end:
  do
  :: d_step { may_seal && horizon <= TICKS && horizon < published + 1 + LOOKAHEAD -> horizon++ }
  :: d_step { published < whole_tick -> published++ }
  :: d_step { may_record -> recorded++ }
  :: d_step { may_save -> saved++ }
  :: d_step { may_order && is_lost -> order() }
  :: d_step { may_order && doubts < DOUBTS -> doubts++; order() }
  :: d_step { is_replayed && is_right && !is_verified -> is_verified = true }
  :: d_step { is_replayed && !is_right -> needs_rollback = true; end_attempt() }
  :: d_step { is_verified && stood_in < crew_stepped && crew_stepped > last_tick -> stood_in = crew_stepped }
  :: d_step { is_verified && inheritance > 0 && survivors_rest && all_is_published ->
              recorded = published;
              rebuilt_from = horizon;
              will_crash = true;
              crashed = true;
              end_attempt() }
  :: d_step { doubts < DOUBTS -> take_over() }
  od
}

/* A run whose suspect cannot be rebuilt is rolled back, which protocol.pml covers. */
init {
  bool goes_on, rolls_back;
  atomic {
    if
    :: will_crash = true
    :: skip
    fi;
    run workers();
    run crew();
    run leader()
  }
  timeout;
  goes_on = recorded == TICKS && whole[NEAR] == TICKS && whole[FAR] == TICKS;
  rolls_back = is_lost && !is_rebuilt && !is_ordered && !may_order;
  assert(goes_on || rolls_back)
}
