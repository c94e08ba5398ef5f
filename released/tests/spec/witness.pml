/* How the stores witness the log, for spin. The names are those of LogLossGuard.
 *
 * etcd goes back once, as far as it likes, and so do the disks of any minority of the stores. Stores restart at any
 * time, and a new leader hears whichever of them it happens to. An entry stands for all that comes before it, and is
 * told from another of its index by its author, which is the number of the leader. A store that restarts on a disk that
 * its supervisor knows is as one that never stopped. Most of the disks may also be lost, if etcd keeps some entry.
 * The leader that finds etcd gone back may be an earlier one that was suspended, and has noticed nothing.
 *
 * With SALVAGE, a store fetches the inputs in a step of its own, and an operator may at any time recover them from any
 * of the folders, as in src/protocol/salvage.cpp.
 *
 * With MARGIN, a quorum is that many more than a majority, as in a large cluster, and a reader need hear that many fewer.
 * The first leader writes the first OLDER_ENTRIES as storage version 9 did, with a bare majority.
 *
 * Defining one of the names that start with BUG_ plants a mistake, which test_witness.py expects to be found.
 */
#ifndef STORES
#define STORES 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef MARGIN
#define MARGIN 0
#endif
#ifndef OLDER_ENTRIES
#define OLDER_ENTRIES 0
#endif
#define MINORITY ((STORES - 1) / 2)
#define MAJORITY (STORES / 2 + 1)
#define smaller(a, b) ((a) < (b) -> (a) : (b))

byte leader = 1;
bit trusted = true;
byte last, base;
byte author[ENTRIES + 1];

typedef Store {
  byte index;
  byte writer;
  /* The entries up to which it has fetched the inputs, and up to which its witness names them. */
  byte fetched, fetched_writer, kept, kept_writer;
  bit is_current;
  bit is_new
}
Store stores[STORES];
byte old_disks;

/* What a client was told last. */
byte acknowledged, acknowledged_author;

#define in_log(at, by) ((at) <= last && author[at] == (by))
#define is_genuine(s) in_log(stores[s].index, stores[s].writer)

#define ends_in_older_format (OLDER_ENTRIES > 0 && last <= OLDER_ENTRIES && author[last] <= 1)
#define quorum (ends_in_older_format -> MAJORITY : MAJORITY + MARGIN)

#ifdef BUG_MAJORITY_ACKNOWLEDGES
#define writers_quorum MAJORITY
#else
#define writers_quorum quorum
#endif

#ifdef BUG_OLDER_LOG_HAS_MARGIN
#define readers_quorum (MAJORITY + MARGIN)
#else
#define readers_quorum quorum
#endif

#ifdef BUG_NO_CHECK_BEFORE_BASE
#define contradicts(s) (stores[s].index > base && !is_genuine(s))
#else
#define contradicts(s) (!is_genuine(s))
#endif

#if defined(BUG_ANY_MAJORITY)
#define MAY_BE_OLD 0
#elif defined(BUG_ONE_OLD_DISK)
#define MAY_BE_OLD 1
#else
#define MAY_BE_OLD MINORITY
#endif

#ifdef BUG_EMPTY_STORES_CONFIRM
#define has_evidence true
#else
#define has_evidence (last == 0 || 2 * witnesses >= STORES)
#endif

#if defined(SALVAGE) && !defined(BUG_WITNESS_BEFORE_BYTES)
#define has_fetched(s) (stores[s].fetched == last && stores[s].fetched_writer == author[last])
#else
#define has_fetched(s) true
#endif

#ifdef BUG_SALVAGE_FROM_ANY_MAJORITY
#define OLD_FOLDERS 0
#else
#define OLD_FOLDERS MINORITY
#endif

/* Whether the log that ends in the first entry has the second. */
#define leads_back(end, end_by, at, by) ((at) == 0 || ((at) <= (end) && (by) == ((end_by) == 1 -> 1 : author[at])))
#define precedes(s, t) leads_back(stores[t].index, stores[t].writer, stores[s].index, stores[s].writer)

byte i, heard, restarted, witnesses, furthest, given;

inline salvage() {
  for (i : 0 .. STORES - 1) {
    if
    :: stores[i].index > 0 ->
       furthest = (heard == 0 || stores[i].index > stores[furthest].index -> i : furthest);
       given = given | 1 << i;
       heard++
    :: true
    fi
  }
#ifndef BUG_SALVAGE_OVERLOOKS_A_FORK
  for (i : 0 .. STORES - 1) {
    heard = ((given >> i & 1) == 0 || precedes(i, furthest) -> heard : 0)
  }
#endif
  if
  :: heard == STORES || heard - smaller(heard, OLD_FOLDERS) + MAJORITY + MARGIN > STORES ->
     assert(leads_back(stores[furthest].kept, stores[furthest].kept_writer, acknowledged, acknowledged_author))
  :: else
  fi;
  i = 0; heard = 0; furthest = 0; given = 0
}

inline keep_as_witnessed(s) {
#ifdef SALVAGE
  stores[s].kept = stores[s].index; stores[s].kept_writer = stores[s].writer;
#endif
  stores[s].fetched = stores[s].kept; stores[s].fetched_writer = stores[s].kept_writer
}

inline acknowledge() {
  for (i : 0 .. STORES - 1) { heard = heard + (stores[i].index == last && is_genuine(i)) }
  if
  :: heard >= writers_quorum && author[last] == leader ->
     assert(in_log(acknowledged, acknowledged_author));
     acknowledged = last; acknowledged_author = author[last]
  :: else
  fi;
  i = 0; heard = 0
}

inline consult_stores() {
  for (i : 0 .. STORES - 1) {
    if
    :: !stores[i].is_new && !contradicts(i) ->
       heard++;
       restarted = restarted + !stores[i].is_current;
       witnesses = witnesses + (stores[i].index > 0)
    :: true /* it is not heard; to hear a contradiction would only halt the run */
    fi
  }
  trusted = heard == STORES || (2 * heard >= STORES && heard - smaller(restarted, MAY_BE_OLD) + readers_quorum > STORES);
  trusted = trusted && has_evidence;
  assert(!trusted || in_log(acknowledged, acknowledged_author));
  i = 0; heard = 0; restarted = 0; witnesses = 0
}

inline restart(s) {
  stores[s].is_current = false;
  stores[s].is_new = true
}

inline lose_most_disks() {
  for (i : 0 .. STORES / 2) { stores[i].index = 0; stores[i].writer = 0; keep_as_witnessed(i); restart(i) }
  i = 0
}

inline lose_entries() {
  leader++;
  if
  :: trusted = false
  :: /* A store that has forgotten a lost entry has started since this leader was suspended. */
     for (i : 0 .. STORES - 1) { stores[i].is_new = !stores[i].is_current }
     i = 0
  fi;
  do
  :: last > 0 -> author[last] = 0; last--
  :: break
  od;
  base = smaller(base, last)
}

proctype store(byte me) {
end:
  do
#ifdef SALVAGE
  :: d_step { trusted && !stores[me].is_new -> stores[me].fetched = last; stores[me].fetched_writer = author[last] }
#endif
  /* It is told of the log's end, and may prune. Whatever it held against the log is gone after that. */
  :: d_step {
       trusted && !stores[me].is_new && !contradicts(me) && has_fetched(me) ->
       assert(is_genuine(me));
       stores[me].index = last;
       stores[me].writer = author[last];
       stores[me].kept = stores[me].fetched;
       stores[me].kept_writer = stores[me].fetched_writer;
       stores[me].is_current = true
     }
#ifdef BUG_DEPOSED_LEADER_VOUCHES
  :: stores[me].is_current = true
#endif
  :: d_step { restart(me) }
  /* The leader hears of the new process, and calls the roll. */
  :: d_step {
       stores[me].is_new ->
#ifndef BUG_NO_ROLL_CALL
       trusted = false;
#endif
       stores[me].is_new = false
     }
  :: atomic {
       old_disks < MINORITY && stores[me].index > 0 ->
       old_disks++;
#ifndef BUG_SNAPSHOT_HOLDS_THE_MEMORY
       restart(me);
#endif
       if
       :: stores[me].index = 0; stores[me].writer = 0
       :: stores[me].index > 1 && stores[me].writer == 1 -> stores[me].index--
       fi;
       keep_as_witnessed(me)
     }
  od
}

init {
  atomic {
    for (i : 0 .. STORES - 1) { run store(i) }
    i = 0
  }
end:
  do
  :: d_step { trusted && last < ENTRIES -> last++; author[last] = leader }
  :: d_step { trusted -> base = last }
  :: atomic { trusted -> acknowledge() }
  :: atomic { leader == 1 -> lose_entries() }
  :: atomic { leader == 2 && !trusted && last > 0 -> lose_most_disks() }
  :: atomic { !trusted -> consult_stores() }
#ifdef SALVAGE
  :: atomic { salvage() }
#endif
  od
}
