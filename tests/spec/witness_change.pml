/* A change of the list of witnesses, at every size from FEWEST to MOST, for spin. witness.pml has the steps of leaders
 * and stores for a list that stays the same. Here the stores are only counted, which makes large lists possible.
 *
 * Any number of witnesses is retired, or joins, in one entry, and the operator may say that some are gone for good.
 * Stores witness that entry or a later input, until the input is acknowledged. Then etcd goes back to just before the
 * change or just after it, and every store restarts. Either a minority of the disks is old or empty, or any number is
 * empty and one is old. The leader, or `snapshot --stores`, hears any of them that do not contradict the log.
 *
 * One change stands for a series, since the next is not logged until this one is witnessed, and a reader's log ends
 * before just one of them.
 *
 * Defining one of the names that start with BUG_ plants a mistake, which test_witness.py expects to be found.
 */
#ifndef FEWEST
#define FEWEST 2
#endif
#ifndef MOST
#define MOST 8
#endif
#ifndef MOST_CHANGED
#define MOST_CHANGED MOST
#endif

/* As in src/protocol/witness_quorum.hpp. */
#define majority_of(n) ((n) / 2 + 1)
#define witness_quorum(n) (majority_of(n) + ((n) >= 16 -> (n) / 10 : 0))
#define assured_quorum(n) (majority_of(n) + ((n) >= 20 -> (n) / 16 : 0))
#define minority_of(n) (((n) - 1) / 2)
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define smaller(a, b) ((a) < (b) -> (a) : (b))

#if defined(BUG_NEW_QUORUM_COUNTS_AT_ONCE)
#define former_quorum 0
#elif defined(BUG_BARE_MAJORITY_WITNESSES_A_CHANGE)
#define former_quorum majority_of(former)
#else
#define former_quorum assured_quorum(former)
#endif

#ifdef BUG_EMPTY_DISK_IS_THE_ONE_BAD_DISK
#define suspect 0
#else
#define suspect (heard > 0 -> emptied + 1 : 0)
#endif

/* The writer's side: how long the lists are, and how many of the former witnesses are past the older log. */
short former, present, past_change, with_input;
/* The reader's side: how many stores its log lists, and how many of those could have contradicted it. Those that are gone
 * for good are among them, since they cannot be heard agreeing. */
short listed, knowing;
short old, emptied, heard;

#define count_up(counter, most) do :: counter < (most) -> counter++ :: break od

init {
  former = FEWEST;
  count_up(former, MOST);
  present = former;
  if
  :: do :: present > 2 && former - present < MOST_CHANGED -> present-- :: break od
#ifndef ONLY_RETIREMENTS
  :: count_up(present, smaller(MOST, former + MOST_CHANGED))
#endif
  fi;

  count_up(with_input, present);
  /* Those that have joined take the input first, which is the worst case. */
  past_change = larger(with_input - larger(present - former, 0), 0);
  count_up(past_change, former);
end_unacknowledged:
  with_input >= witness_quorum(present) && past_change >= former_quorum;

  atomic {
    if
    :: listed = former; knowing = past_change
    :: listed = present; knowing = with_input
    fi;
    former = 0; present = 0; past_change = 0; with_input = 0
  }

  /* Only a store that knew is worth spoiling. */
  count_up(old, smaller(knowing, minority_of(listed)));
  count_up(emptied, (old <= 1 -> knowing - old : smaller(knowing, minority_of(listed)) - old));
  /* It hears all the empty ones, and these with data. */
  count_up(heard, listed - knowing + old);
  assert(2 * heard < listed ||
         heard + emptied - larger(suspect, smaller(heard + emptied, minority_of(listed))) + assured_quorum(listed) <= listed)
}
