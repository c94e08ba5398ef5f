/* How frames and reports get through when each shard has two replicas, for spin. replica_agreement.pml checks
 * their contents.
 *
 * Two shards exchange frames in every tick, and each has a replica on side 0 and on side 1. The first shard heads the
 * tree of reports, and the second is its child. Every tick through TICKS is sealed. Ticks count from 1, and a set of
 * ticks is a mask.
 *
 * At most one replica of each shard is faulty. What it sends may wait on each link for any time, it may be dropped and
 * run on without hearing of it, and in the end it crashes and loses whatever it had not delivered. What a sound replica
 * sends arrives at once, since a receiver may act on it as late as it likes. Nothing has a clock: a replica may cover a
 * tick whenever it has not heard that its partner has finished it, and it may learn of a Drop at any later time.
 *
 * The leader remembers no report, as if it had always just taken over. At some point it goes away, and it comes back
 * only when nothing else can move.
 *
 * Defining a name that starts with BUG_ plants a mistake, and one that starts with CLAIM_ asserts more than we promise.
 * test_protocol.py expects a counterexample for each.
 */
#ifndef TICKS
#define TICKS 3
#endif
#ifndef FAULTS
#define FAULTS 2 /* at most */
#endif

/* Workers 0 and 1 are the replicas of the head, and 2 and 3 those of the child. A set of workers is a mask too. */
#define side(w) ((w) & 1)
#define is_child(w) ((w) >= 2)
#define partner(w) ((w) ^ 1)
#define neighbour(w) ((w) ^ 2) /* the other shard's replica on the same side */
#define opposite(w) ((w) ^ 3)  /* the other shard's replica on the other side */

#define only(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define through(tick) ((2 << (tick)) - 2)
#define ALL through(TICKS)
#define first_of(set) ((set) & (~(set) + 1))
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define before(tick) ((tick) - ((tick) > 0))

typedef Replica {
  byte finished;
  byte partner_finished; /* as far as it has heard */
  byte decided;          /* through here it has covered each tick, or has heard that it need not */
  byte frames;     /* the ticks, from `finished` on, for which it has the other shard's frames */
  byte reports[2]; /* at a head: the ticks that the child's replica on each side has reported to it */
  byte known_drops;
  byte asked_for         /* the tick of a request that it has dealt with, while the asker still waits */
}

Replica replicas[4];
byte faulty, crashed;
bit misled; /* a replica has crashed after telling its partner of a tick, and before delivering all of that tick */

bit leading = true, leader_may_leave = true;
byte dropped, recorded; /* the log */
byte at_gateway;        /* the ticks for which a gateway has a report of each shard */

#define alive(w) (!has(crashed, w))
#define sound(w) (!has(faulty, w))
#define knows_dropped(w, other) has(replicas[w].known_drops, other)
#define published(tick) ((at_gateway & through(tick)) == through(tick))

/* ---- What is kept ---- */

#if defined(BUG_DISCARD_RECORDED_FRAMES)
#define frames_discarded(w) recorded
#elif defined(BUG_DISCARD_WHEN_NEIGHBOUR_HAS_THEM)
#define frames_discarded(w) before(replicas[neighbour(w)].finished)
#else
/* A report of a tick shows that its sender had the frames of the tick before. */
#define frames_discarded(w) before(recorded)
#endif

#ifdef BUG_DISCARD_PUBLISHED_REPORTS
#define reports_discarded at_gateway
#else
#define reports_discarded through(recorded)
#endif

#define kept_frames(w) (through(replicas[w].finished) & ~through(frames_discarded(w)))
#define kept_reports(w) (through(replicas[w].finished) & ~reports_discarded)

#define awaited(w) replicas[w].finished
#define lacks_frames(w) (awaited(w) > 0 && awaited(w) < TICKS && !has(replicas[w].frames, awaited(w)))
#define frames_are_kept_for(w) (!alive(w) || has(dropped, w) || !lacks_frames(w) || \
  (frames_discarded(neighbour(w)) < awaited(w) && frames_discarded(opposite(w)) < awaited(w)))

hidden byte each, needed_frames_are_kept;

inline check_what_is_kept() {
  for (each : 0 .. 3) {
    needed_frames_are_kept = frames_are_kept_for(each);
    assert(needed_frames_are_kept)
  }
  skip
}

/* ---- Sending and receiving ---- */

/* A head sends a bundle once it has its own report and a child's, and passes on a second report when that comes. */
#define bundled(head) (kept_reports(head) & (replicas[head].reports[0] | replicas[head].reports[1]))

/* In the worst case, no bundle of a faulty head reaches the gateway. */
inline send_bundles(head) {
  at_gateway = at_gateway | (sound(head) -> bundled(head) : 0)
}

#define new_frames(w) (through(TICKS - 1) & ~through(before(awaited(w))) & ~replicas[w].frames)
#ifdef BUG_HEAD_PASSES_ON_FIRST_ONLY
#define new_reports(head) (~through(recorded) & ~replicas[head].reports[0] & ~replicas[head].reports[1])
#else
#define new_reports(head) (~through(recorded) & ~replicas[head].reports[side(me)])
#endif

/* The ticks whose frames, or whose report, this replica keeps and that one lacks. */
#define frames_for(w) (alive(w) * (kept_frames(me) & new_frames(w)))
#define reports_for(w) (alive(w) * is_child(me) * (kept_reports(me) & new_reports(w)))

#define self replicas[me]

inline send(target, frame_ticks, report_ticks) {
  replicas[target].frames = replicas[target].frames | (frames_for(target) & (frame_ticks));
  replicas[target].reports[side(me)] = replicas[target].reports[side(me)] | (reports_for(target) & (report_ticks));
  send_bundles(target)
}

/* ---- Replicas ---- */

/* These say what else goes to the other side once a replica knows that its partner, or its neighbour, was dropped. */
#ifdef BUG_NO_FRAMES_FOR_DROPPED_PARTNER
#define FRAMES_FOR_PARTNER 0
#else
#define FRAMES_FOR_PARTNER ALL
#endif
#ifdef BUG_NO_REPORTS_FOR_DROPPED_PARTNER
#define REPORTS_FOR_PARTNER 0
#else
#define REPORTS_FOR_PARTNER ALL
#endif
#ifdef BUG_NO_REPORTS_FOR_NEW_HEAD
#define REPORTS_FOR_NEW_HEAD 0
#else
#define REPORTS_FOR_NEW_HEAD ALL
#endif
#ifdef BUG_NO_FRAMES_FOR_LAST_REPLICA
#define FRAMES_FOR_LAST_REPLICA 0
#else
#define FRAMES_FOR_LAST_REPLICA ALL
#endif

inline tell_partner() {
  replicas[partner(me)].partner_finished++;
  replicas[partner(me)].decided = larger(replicas[partner(me)].decided, replicas[partner(me)].partner_finished)
}

inline step_tick() {
  replicas[opposite(me)].asked_for = 0;
  self.frames = self.frames & ~only(self.finished);
  self.finished++;
  check_what_is_kept()
}

inline announce_tick() {
  send(neighbour(me), only(self.finished), only(self.finished));
  if
  :: knows_dropped(me, neighbour(me)) ->
     send(opposite(me), only(self.finished) & FRAMES_FOR_LAST_REPLICA, only(self.finished))
  :: else
  fi;
  if
  :: knows_dropped(me, partner(me)) ->
     send(opposite(me), only(self.finished), only(self.finished));
     self.decided = self.finished
  :: sound(partner(me)) -> tell_partner()
  :: else
  fi;
  send_bundles(me)
}

#ifdef BUG_NO_COVERING
#define may_cover false
#else
#define may_cover (self.decided < self.finished)
#endif

inline cover() {
  self.decided++;
  send(opposite(me), only(self.decided), only(self.decided))
}

/* The other side's replica asks once its own partner has finished the next tick. The request stands until it is met. */
#define asker opposite(me)
#define is_asked (sound(asker) && lacks_frames(asker) && \
                  replicas[asker].partner_finished > awaited(asker) && self.asked_for < awaited(asker))
#if defined(BUG_NO_REQUESTS)
#define may_answer false
#elif defined(BUG_EARLY_REQUEST_IS_FORGOTTEN)
#define may_answer is_asked
#else
#define may_answer (is_asked && self.finished >= awaited(asker))
#endif

inline answer_request() {
  self.asked_for = awaited(asker);
  send(asker, only(self.asked_for), 0)
}

#define is_news(w) (has(dropped, w) && !knows_dropped(me, w))

inline learn_of_drop(w, frames_to_resend, reports_to_resend) {
  self.known_drops = self.known_drops | only(w);
  send(opposite(me), frames_to_resend, reports_to_resend)
}

#define may_step (self.finished < TICKS && !lacks_frames(me))

proctype sound_replica(byte me) {
end:
  do
  :: d_step { may_step -> step_tick(); announce_tick() }
  :: d_step { may_cover -> cover() }
  :: d_step { may_answer -> answer_request() }
  :: d_step { is_news(partner(me)) -> learn_of_drop(partner(me), FRAMES_FOR_PARTNER, REPORTS_FOR_PARTNER) }
  :: d_step { is_news(neighbour(me)) -> learn_of_drop(neighbour(me), FRAMES_FOR_LAST_REPLICA, REPORTS_FOR_NEW_HEAD) }
  od
}

#define told through(replicas[partner(me)].partner_finished)

/* A dropped replica ends in this way too, when it learns of the drop. Clearing its state lets spin merge states. */
inline crash() {
  misled = misled || (sound(neighbour(me)) && (told & (frames_for(neighbour(me)) | reports_for(neighbour(me)))));
  crashed = crashed | only(me);
  self.finished = 0;
  self.frames = 0;
  self.reports[0] = 0;
  self.reports[1] = 0
}

hidden byte unsent;

inline deliver_frames(to) {
  unsent = frames_for(to);
  send(to, first_of(unsent), 0)
}

inline deliver_report(to) {
  unsent = reports_for(to);
  send(to, 0, first_of(unsent))
}

/* Each link delivers in order, and at its own speed. Any tick may go to the other side too. */
proctype faulty_replica(byte me) {
end:
  do
  :: d_step { alive(me) && may_step -> step_tick() }
  :: d_step { frames_for(neighbour(me)) -> deliver_frames(neighbour(me)) }
  :: d_step { frames_for(opposite(me)) -> deliver_frames(opposite(me)) }
  :: d_step { reports_for(neighbour(me)) -> deliver_report(neighbour(me)) }
  :: d_step { replicas[partner(me)].partner_finished < self.finished -> tell_partner() }
  :: d_step { alive(me) -> crash() }
  od
}

/* ---- The leader ---- */

#define head_has_reported(head) has(bundled(head), recorded + 1)
#define passed_on(head, s) (bundled(head) & replicas[head].reports[s])
#define child_has_reported(s) has(passed_on(0, s) | passed_on(1, s), recorded + 1)
#ifdef BUG_RECORD_ON_FIRST_REPORTS
#define may_record (head_has_reported(0) || head_has_reported(1))
#else
#define may_record ((has(dropped, 0) || head_has_reported(0)) && (has(dropped, 2) || child_has_reported(0)) && \
                    (has(dropped, 1) || head_has_reported(1)) && (has(dropped, 3) || child_has_reported(1)))
#endif

/* The gateway gets the record from the log. */
inline record() {
  recorded++;
  at_gateway = at_gateway | only(recorded);
  replicas[0].reports[0] = replicas[0].reports[0] & ~only(recorded);
  replicas[0].reports[1] = replicas[0].reports[1] & ~only(recorded);
  replicas[1].reports[0] = replicas[1].reports[0] & ~only(recorded);
  replicas[1].reports[1] = replicas[1].reports[1] & ~only(recorded);
  check_what_is_kept()
}

#define HEADS 3
#define CHILDREN 12
#define undropped (faulty & ~dropped)

proctype leader() {
end:
  do
  :: d_step { leading && may_record -> record() }
  :: d_step { leading && (undropped & HEADS) -> dropped = dropped | (faulty & HEADS) }
  :: d_step { leading && (undropped & CHILDREN) -> dropped = dropped | (faulty & CHILDREN) }
  :: d_step { leading && leader_may_leave -> leading = false }
  od
}

/* ---- Progress ---- */

#define BOTH_SIDES (only(0) | only(3))
#define has_finished(w) (!sound(w) || replicas[w].finished == TICKS)
#define all_have_finished (has_finished(0) && has_finished(1) && has_finished(2) && has_finished(3))

/* The one case in which ticks wait for a Drop: each side has lost a replica, and one of the two misled its partner. */
#ifdef CLAIM_NO_TICK_WAITS_FOR_A_DROP
#define waits_for_a_drop false
#else
#define waits_for_a_drop (undropped == BOTH_SIDES && misled)
#endif

init {
  bool goes_on_without_leader, all_keep_up_without_leader, goes_on_after_drops;
  atomic {
    /* The sides are alike, so these are all the cases. */
    if
    :: FAULTS > 1 -> faulty = BOTH_SIDES
    :: FAULTS > 1 -> faulty = only(0) | only(2)
    :: faulty = only(0)
    :: faulty = only(2)
    :: faulty = 0
    fi;
    for (each : 0 .. 3) {
      if
      :: sound(each) -> run sound_replica(each)
      :: else -> run faulty_replica(each)
      fi
    }
    run leader()
  }
  timeout;
  d_step {
    goes_on_without_leader = published(TICKS) || waits_for_a_drop;
    assert(goes_on_without_leader);
    all_keep_up_without_leader = all_have_finished || waits_for_a_drop;
    assert(all_keep_up_without_leader);
    leading = true;
    leader_may_leave = false
  }
  timeout;
  goes_on_after_drops = recorded == TICKS;
  assert(goes_on_after_drops)
}
