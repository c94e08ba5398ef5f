# We keep etcd: the path not taken

## The problem

At 897f3e2, etcd's supervision and the stores' second quorum were 4,654 of 47,634 lines of source. Judged mostly by their titles, they had caused 20 of
the journal's 30 bugs that lost data, and 11 of the 33 known issues. Raft trusts its disks, and we promise to survive old ones.

## Options

The sizes are estimates. Only the last was built.

| option | for | against |
| --- | --- | --- |
| Three or five stores are the log's acceptors, and etcd goes | About 1,500 lines fewer, one quorum in place of two, and eight known issues end. Founding could be simulated. It was designed, and its model checked. | It is home-made consensus, where we prefer existing systems. It weakens one promise, and makes no tick faster. |
| The stores hold the whole log, and refill a lost etcd | The run itself would outlive etcd. | Fencing, finding the newest log and writing it back is Paxos, run only in emergencies, with etcd left on top. |
| A Raft library, or a newer etcd | libraft could be simulated. | Each trusts its disk as etcd does, so the second quorum would stay. |
| etcd stays, and [the stores keep the essentials](essentials.md) | No way of losing etcd loses an input. Recovery gives files and revives no cluster, so it needs no fencing, and is safe if the old machines return. | The supervision stays, and losing etcd still ends the run. |

## What no option can do

If most disks go back together, what remains looks like a power cut. And with n seats, writes on w, and r disks that are silently old, a start from cold
must hear n - w + r + 1. So two rebooted machines of three cannot safely resume alone.
