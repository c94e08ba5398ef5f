/* How an heir takes the place of a shard's only worker, for spin.
 *
 * Two shards exchange frames in every tick, and every tick through TICKS is sealed. Ticks count from 1. One shard's
 * worker, the survivor, never fails. The other's, the suspect, may crash at any moment and lose what it has not
 * delivered, or it may only be slow, and run on without hearing that it was replaced. The suspect and its heir each cut a
 * tick's messages into two frames, but not alike.
 *
 * The leader may begin a rebuild at any time, and may give it up at any time, as a takeover does. The replay is one
 * step, since it is a pure function of the saved tick and the survivor's log, and that log may give way at any time.
 *
 * Defining a name that starts with BUG_ plants a mistake. test_protocol.py expects a counterexample for each.
 */
#ifndef TICKS
#define TICKS 4
#endif

#define SURVIVOR 0
#define SUSPECT 1
#define HEIR 2
#define BOTH_FRAMES 3
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define smaller(a, b) ((a) < (b) -> (a) : (b))

byte stepped[3];
byte whole[3]; /* it has held this tick with the other shard's messages */
byte reported[3];
byte frames[3]; /* which of this worker's two frames the survivor has, of the tick that it awaits */
bit crashed, survivor_knows_heir;
byte log_lacks_through;

byte recorded, saved, in_roster = SUSPECT, rebuilt_at; /* the log */
bit is_ordered, is_ready, is_right;                    /* the attempt */
byte from_tick, last_tick;

#define runs(w) (w == SURVIVOR || (w == SUSPECT && !crashed) || (w == HEIR && in_roster == HEIR))
#define awaits(w) (runs(w) && whole[w] < stepped[w])

/* ---- Workers ---- */

#ifdef BUG_DELIVERED_FRAMES_ARE_DISCARDED
#define survivor_keeps(tick) (tick >= recorded && (tick >= stepped[SUSPECT] || tick > whole[SUSPECT]))
#else
#define survivor_keeps(tick) (tick >= recorded)
#endif
#define is_addressed(w) (w == (survivor_knows_heir -> HEIR : SUSPECT))
#define may_receive(w) (awaits(w) && is_addressed(w) && stepped[w] <= stepped[SURVIVOR] && survivor_keeps(stepped[w]))

#define awaited stepped[SURVIVOR]
#define may_deliver(w) (runs(w) && awaits(SURVIVOR) && awaited <= stepped[w] && (w == SUSPECT || awaited >= rebuilt_at))

hidden byte is_from_one_worker;

inline deliver(w, frame) {
  frames[w] = frames[w] | frame;
  is_from_one_worker = frames[w] == BOTH_FRAMES;
  if
#ifdef BUG_FRAMES_OF_HEIR_AND_SUSPECT_MIX
  :: (frames[SUSPECT] | frames[HEIR]) == BOTH_FRAMES ->
#else
  :: is_from_one_worker ->
#endif
     assert(is_from_one_worker);
     whole[SURVIVOR]++;
     frames[SUSPECT] = 0;
     frames[HEIR] = 0
  :: else
  fi
}

proctype worker(byte me) {
end:
  do
  :: d_step { runs(me) && whole[me] == stepped[me] && stepped[me] < TICKS -> stepped[me]++ }
  :: d_step { runs(me) && reported[me] < stepped[me] -> reported[me]++ }
  :: d_step { me != SURVIVOR && may_receive(me) -> whole[me]++ }
  :: d_step { me != SURVIVOR && may_deliver(me) && !(frames[me] & 1) -> deliver(me, 1) }
  :: d_step { me != SURVIVOR && may_deliver(me) && !(frames[me] & 2) -> deliver(me, 2) }
  :: d_step { me == SUSPECT && !crashed -> crashed = true }
  :: d_step { me == SURVIVOR && in_roster == HEIR && !survivor_knows_heir -> survivor_knows_heir = true }
  :: d_step { me == SURVIVOR && in_roster == SUSPECT && log_lacks_through < stepped[me] -> log_lacks_through++ }
  od
}

/* ---- The leader ---- */

#ifdef BUG_SUSPECT_REPORTS_FOR_ITS_HEIR
#define shard_has_reported larger(reported[SUSPECT], reported[HEIR])
#else
#define shard_has_reported reported[in_roster]
#endif
#define agreed larger(recorded, smaller(reported[SURVIVOR], shard_has_reported))
#ifdef BUG_RECORDING_GOES_ON
#define may_record (recorded < agreed)
#else
#define may_record (recorded < agreed && !(is_ordered && recorded > last_tick))
#endif
#define may_save (in_roster == SUSPECT && saved < recorded && saved < smaller(whole[SURVIVOR], whole[SUSPECT]))

inline order() {
  is_ordered = true;
  from_tick = saved;
#ifdef BUG_HEIR_SKIPS_THE_AGREED_TICK
  last_tick = agreed
#else
  last_tick = larger(saved, agreed - 1)
#endif
}

inline end_attempt() {
  is_ordered = false;
  is_ready = false;
  is_right = false;
  from_tick = 0;
  last_tick = 0
}

inline replay() {
  is_right = log_lacks_through <= from_tick || last_tick == from_tick;
#ifdef BUG_MISSING_LOG_PASSES_FOR_EMPTY
  is_ready = true
#else
  is_ready = is_right
#endif
}

inline name_heir() {
  assert(is_right);
  in_roster = HEIR;
  rebuilt_at = last_tick + 1;
  stepped[HEIR] = last_tick;
  whole[HEIR] = last_tick;
  reported[HEIR] = last_tick;
  end_attempt()
}

#define may_be_lost (in_roster == SUSPECT && agreed > 0)

proctype leader() {
end:
  do
  :: d_step { may_record -> recorded++ }
  :: d_step { may_save -> saved++ }
  :: d_step { may_be_lost && !is_ordered -> order() }
  :: d_step { is_ordered && !is_ready -> replay() }
  :: d_step { is_ordered -> end_attempt() }
  :: d_step { is_ready && last_tick <= recorded -> name_heir() }
  od
}

/* A run whose suspect has crashed and has not been replaced is rolled back, which protocol.pml covers. */
init {
  bool goes_on_with_heir;
  atomic {
    run worker(SURVIVOR);
    run worker(SUSPECT);
    run worker(HEIR);
    run leader()
  }
  timeout;
  goes_on_with_heir = in_roster == SUSPECT || (recorded == TICKS && whole[SURVIVOR] == TICKS && whole[HEIR] == TICKS);
  assert(goes_on_with_heir)
}
