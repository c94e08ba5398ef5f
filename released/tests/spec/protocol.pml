/* Sealing, cutover, takeover, saving and rollback, for spin. The names are those of src/protocol.
 *
 * Two workers each keep a range of their own, and one more range moves between them. In every tick both send it a
 * message. All that cells remember is the tick in which the one live input reached them. Ticks count from 1 here.
 *
 * Whatever was sent stays readable for ever, so every message may be late, repeated or never read. Nothing has a
 * clock: a standby may take over from a healthy leader, and a leader may roll back with no worker dead. A cutover that
 * pauses is one whose leader happens to wait before it seals again, so it needs no steps of its own.
 *
 * Defining one of the names that start with BUG_ plants a mistake, which test_protocol.py expects to be found.
 */
#ifndef TICKS
#define TICKS 3
#endif
#ifndef CUTOVERS
#define CUTOVERS 1
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef INPUTS
#define INPUTS 1
#endif
#ifndef CHECKPOINTS
#define CHECKPOINTS 1
#endif
#ifndef SAVES
#define SAVES 1 /* with 2, the saved tick may lose its copies, and is saved again if the run rests on it */
#endif
#ifndef NEW_DISKS
#define NEW_DISKS 0 /* with 1, a store that has synced a chunk of an unsaved checkpoint comes back without it */
#endif
#define GENERATIONS 2
#define NONE 0

/* The state that the log's entries add up to. Only one leader writes in a term, so the term stands for the log's end in a compare-and-swap. */
typedef Schedule {
  byte term;
  byte generation;
  byte horizon;
  byte replay_through;
  byte owners; /* bit t: who owns the moving range in tick t */
  byte input_tick;
  byte checkpoint_tick;
  byte saved_tick;
  byte order; /* counts the checkpoints that were ordered, since two may be of one tick */
  byte saved_order;
  byte restarted_after
}

/* What a worker's frames and report say about one tick. */
typedef Step {
  bit done;
  bit stepped_range;
  bit next_owner; /* where it sent its message and, if it had it, the range */
  byte ignited
}

/* A worker's part of the checkpoint. A store that has synced it loses its disk before it is needed. */
typedef Chunk {
  bit holds_range;
  byte ignited;
  bit has_void_copy; /* a store that has synced it has been heard to start again */
  byte synced /* by how many stores */
}

Schedule etcd;
Schedule told[2]; /* what each coordinator has sent to the workers, which is also what it believes */
Step steps[GENERATIONS * TICKS * 2];
Chunk chunks[SAVES * 2];
bit copies_lost; /* those of the first order */
byte cutovers;

/* What clients have seen. */
byte highest_published;
byte acknowledged_input;

#define step(generation, tick, worker) steps[(((generation) - 1) * TICKS + (tick) - 1) * 2 + (worker)]
#define chunk(order, worker) chunks[((order) - 1) * 2 + (worker)]
#define owner(schedule, tick) ((schedule.owners >> (tick)) & 1)
#define ticks_from(tick) (((1 << (TICKS + 2)) - 1) >> (tick) << (tick))
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define reference(tick) (acknowledged_input <= (tick) -> acknowledged_input : NONE)

inline copy(to, from) {
  to.term = from.term;
  to.generation = from.generation;
  to.horizon = from.horizon;
  to.replay_through = from.replay_through;
  to.owners = from.owners;
  to.input_tick = from.input_tick;
  to.checkpoint_tick = from.checkpoint_tick;
  to.saved_tick = from.saved_tick;
  to.order = from.order;
  to.saved_order = from.saved_order;
  to.restarted_after = from.restarted_after
}

/* ---- Coordinators ---- */

#define mine told[me]

#if defined(BUG_NO_FENCING) || defined(BUG_TELL_BEFORE_WRITE)
#define may_write (mine.term != NONE)
#else
#define may_write (mine.term != NONE && mine.term == etcd.term)
#endif

#ifdef BUG_CUTOVER_IN_SEALED_TICK
#define cutover_tick mine.horizon
#else
#define cutover_tick (mine.horizon + 1)
#endif

#ifdef BUG_INPUT_IN_REPLAYED_TICK
#define new_input_tick (mine.horizon + 1)
#else
#define new_input_tick (larger(mine.horizon, mine.replay_through) + 1)
#endif

#ifdef BUG_MANIFEST_ON_MINORITY
#define QUORUM 1
#else
#define QUORUM 2
#endif

#ifdef BUG_PARTS_OF_FIRST_SAVE_COUNT
#define counts(worker) (chunk(1, worker).synced >= QUORUM)
#elif defined(BUG_VOID_COPY_COUNTS)
#define counts(worker) (chunk(mine.order, worker).synced >= QUORUM)
#else
#define counts(worker) (chunk(mine.order, worker).synced >= QUORUM && !chunk(mine.order, worker).has_void_copy)
#endif

#ifdef BUG_SECOND_SAVE_OF_A_TICK_LEFT
#define rests_on_saved_tick true
#else
#define rests_on_saved_tick (mine.horizon == mine.saved_tick + 1)
#endif

#define saved_is_in_danger (copies_lost && mine.saved_order == 1)

inline write() {
#ifdef BUG_TELL_BEFORE_WRITE
  if
  :: mine.term == etcd.term -> copy(etcd, mine)
  :: else
  fi
#else
  copy(etcd, mine)
#endif
}

inline take_over() {
  etcd.term++;
#ifdef BUG_STALE_FIRST_READ
  mine.term = etcd.term;
  mine.generation = 1;
  write();
#endif
  copy(mine, etcd)
}

/* The new table has the range on the other worker, whoever may still be stepping it in the old generation. */
inline restart() {
  if
  :: saved_is_in_danger -> mine.saved_tick = NONE; mine.saved_order = NONE
  :: else
  fi;
  mine.generation++;
  mine.replay_through = larger(mine.horizon, mine.replay_through);
  mine.owners = (owner(mine, mine.saved_tick + 1) -> 0 : ticks_from(0));
  mine.horizon = mine.saved_tick;
  mine.restarted_after = mine.saved_tick;
  mine.checkpoint_tick = NONE;
  write()
}

/* An entry seals one more tick, with any of the changes that a tick can bring. */
inline seal() {
  if
  :: cutovers < CUTOVERS && cutover_tick <= TICKS -> cutovers++; mine.owners = mine.owners ^ ticks_from(cutover_tick)
  :: true
  fi;
  if
  :: INPUTS && acknowledged_input == NONE && new_input_tick <= TICKS ->
     mine.input_tick = new_input_tick;
     assert(mine.input_tick > highest_published);
     acknowledged_input = mine.input_tick
  :: true
  fi;
  if
  :: CHECKPOINTS && mine.generation == 1 && mine.checkpoint_tick == NONE && mine.horizon + 1 < TICKS ->
     mine.checkpoint_tick = mine.horizon + 1;
     mine.order = 1
  :: true
  fi;
  mine.horizon++;
  write()
}

proctype coordinator(bit me) {
end:
  do
  :: d_step { etcd.term < TERMS && etcd.term % 2 == me -> take_over() }
  :: atomic { may_write && mine.horizon <= TICKS -> seal() }
  :: d_step { may_write && mine.generation < GENERATIONS -> restart() }
  :: d_step {
       may_write && mine.checkpoint_tick != NONE && mine.saved_order < mine.order && counts(0) && counts(1) ->
       assert(mine.checkpoint_tick <= highest_published);
       mine.saved_tick = mine.checkpoint_tick;
       mine.saved_order = mine.order;
       write()
     }
  :: d_step {
       NEW_DISKS && etcd.saved_order == NONE && chunk(1, 0).synced && !chunk(1, 0).has_void_copy ->
       chunk(1, 0).has_void_copy = true
     }
  :: d_step { SAVES > 1 && !copies_lost && etcd.generation == 1 && etcd.saved_order == 1 -> copies_lost = true }
  :: d_step {
       may_write && mine.generation == 1 && mine.order == 1 && saved_is_in_danger && rests_on_saved_tick ->
       mine.order++;
       write()
     }
  od
}

/* ---- Workers ---- */

#define IDLE 0
#define WHOLE 1 /* it holds the state after `tick`, messages included */
#define AWAITING_MARKER 2

#ifdef BUG_RUN_BEFORE_SEAL
#define sealed(tick) (view.horizon >= (tick))
#else
#define sealed(tick) (view.horizon >= (tick) + 1)
#endif

#ifdef BUG_SNAPSHOT_BEFORE_MARKER
#define may_snapshot (phase == AWAITING_MARKER)
#else
#define may_snapshot (phase == WHOLE)
#endif

#define sent step(view.generation, tick, me)
#define owes_snapshot (tick != NONE && tick == view.checkpoint_tick && !chunk(view.order, me).synced)
#define saved(worker) chunk(view.saved_order, worker)
#define survives(worker) (saved(worker).synced - saved(worker).has_void_copy - 1 > 0 && !(copies_lost && view.saved_order == 1))

inline load() {
  tick = view.restarted_after;
  ignited = NONE;
  if
  :: tick != NONE ->
     assert(survives(0) && survives(1));
     assert(saved(0).holds_range + saved(1).holds_range == 1);
     ignited = saved(me).ignited
  :: else
  fi;
  holds_range = (owner(view, tick + 1) == me);
  phase = WHOLE
}

inline hear(update) {
  if
  :: update.generation != view.generation -> copy(view, update); load()
  :: else ->
     assert(update.order <= view.order || tick <= update.checkpoint_tick);
     copy(view, update)
  fi
}

#define other step(view.generation, tick, 1 - me)

/* Any leader, even a deposed one, may publish a tick from the moment that both reports exist. The real one would halt
 * the run if the first of these checks failed; here we learn that it never has to. */
inline publish() {
  assert(sent.stepped_range + other.stepped_range == 1);
  assert(sent.ignited == reference(tick) && other.ignited == reference(tick));
  assert(tick <= highest_published + 1);
  highest_published = larger(highest_published, tick)
}

inline step_tick() {
  tick++;
  assert(holds_range == (owner(view, tick) == me));
  ignited = (view.input_tick == tick -> tick : ignited);
  sent.done = true;
  sent.stepped_range = holds_range;
  sent.next_owner = owner(view, tick + 1);
  sent.ignited = ignited;
  holds_range = holds_range && sent.next_owner == me;
  phase = AWAITING_MARKER;
  if
  :: other.done -> publish()
  :: else
  fi
}

/* The range's owner in the next tick has the range and both messages, and the other worker has none of them. */
inline receive(frame) {
  assert(frame.next_owner == sent.next_owner);
  assert(frame.stepped_range != sent.stepped_range);
  holds_range = holds_range || (frame.stepped_range && frame.next_owner == me);
  phase = WHOLE
}

/* The highest term wins. A worker hears of later seals only once it is stuck, so it acts on the oldest view it could. */
#define stuck (phase == WHOLE && tick < TICKS && !sealed(tick + 1))
#define news(update) (update.term >= view.term && update.horizon > update.restarted_after && \
                        (update.generation != view.generation || \
                         stuck && (update.horizon > view.horizon || update.order > view.order)))

proctype worker(bit me) {
  Schedule view;
  byte phase = IDLE;
  byte tick, ignited;
  bit holds_range;
end:
  do
  :: d_step { news(told[0]) -> hear(told[0]) }
  :: d_step { news(told[1]) -> hear(told[1]) }
  :: d_step { phase == WHOLE && tick < TICKS && sealed(tick + 1) && !owes_snapshot -> step_tick() }
  :: d_step { phase == AWAITING_MARKER && other.done -> receive(other) }
#ifdef BUG_FRAME_OF_OLD_GENERATION
  :: d_step { phase == AWAITING_MARKER && step(1, tick, 1 - me).done -> receive(step(1, tick, 1 - me)) }
#endif
  :: d_step {
       may_snapshot && owes_snapshot ->
       chunk(view.order, me).synced = 1;
       chunk(view.order, me).holds_range = holds_range;
       chunk(view.order, me).ignited = ignited
     }
  :: d_step { chunk(1, me).synced == 1 -> chunk(1, me).synced++ }
  :: d_step { SAVES > 1 && chunk(SAVES, me).synced == 1 -> chunk(SAVES, me).synced++ }
  od
}

/* Once no more faults may happen and nothing can move, every tick must have been published in the last generation. */
init {
  atomic {
    etcd.generation = 1;
    run coordinator(0);
    run coordinator(1);
    run worker(0);
    run worker(1)
  }
  timeout;
  assert(highest_published == TICKS && step(GENERATIONS, TICKS, 0).done && step(GENERATIONS, TICKS, 1).done)
}
