# Models that spin can exhaust

There are three, in `tests/spec`. `protocol.pml` has the log, cutovers and rollback. `replica_delivery.pml` and
`replica_agreement.pml` have two replicas of each shard.

## The log, cutovers and rollback

**Problem.** The simulator samples schedules. For the few rules on which safety rests (the seal, the compare-and-swap, the
quorum, what a rollback keeps) we wanted every schedule of a small case, in a time that `make test` can afford.

**First try.** Every action of the real system as a step of its own: separate entries for cutovers, inputs and
checkpoint orders, a publishing cursor in each coordinator, workers that hear any bulletin at any time. Two ticks took
9.1 million states and 20 s, and three did not finish in a minute.

**What shrank it**, to 0.97 million states for two ticks and 14.1 million (30 s, 0.9 GB) for three:
- Changes ride in the entry that seals their tick, as they do in `src/protocol`.
- A tick counts as published the moment that both reports exist. That is the earliest that any leader could publish it,
  deposed or not, so it is the worst case, and the cursors went.
- A worker hears of later seals only when it is stuck, so it acts on the oldest view that it could have.

`make test` runs four smaller sizes that together cover three terms, two cutovers, three ticks and a second save, and eleven planted
mistakes, each of which must break the assertion that it should. The full three ticks are
`spin -DTICKS=3 -a protocol.pml`.

**What it showed.** No state breaks a promise. Two rules that are easy to take for caution are needed: a worker may run t
only when t+1 is sealed, and after a rollback a new input must go beyond the *old* generation's horizon.

**What it leaves out.** It is a model of the design, not of the code: two workers, one moving range, one rollback, one
checkpoint, and an etcd that is right. Archives, repair, queries and an etcd that loses writes are left to the simulator.

## Two replicas

**Problem.** With two replicas, a tick is published before it is compared, and frames have two sources and two receivers. We
modelled the design before building it. Below, A0 and A1 are the replicas of shard A on sides 0 and 1, and A heads the tree of
reports, with B as its child.

**Two models, because their states would multiply.** `replica_delivery.pml` asks whether frames and reports arrive: it has
covering, requests, the tree, what is kept, crashes and Drop entries, and no values. `replica_agreement.pml` asks what is
published: it has a corrupt replica, records, saves, alarms, drops, a rollback, an input, a takeover and a gateway that restarts,
and whatever was sent stays readable.

**What shrank them.**
- The first delivery model had a queue on each link of a faulty replica. Two ticks with one fault took 491,000 states, and two
  faults did not finish in 40 s. What a link can deliver is now derived, as what the sender keeps and the receiver lacks, and a faulty
  replica may send any tick to either side. That takes 63,000 states, and 902,000 with two faults.
- The leader remembers no report. That is a takeover at every moment, so losing reports in one needs no step of its own.
- The old generation stops at a rollback, since it could have taken the same steps before it.
- Sizes with a rollback protect only one shard, or none if no replica is corrupt.

`make test` runs seven sizes of 0.4 to 1.7 million states, 26 planted mistakes, and three claims that must fail, which show that
the exceptions below are real. With the first model that takes about 95 s of one core, and 350 MB. Two larger sizes passed once:
delivery with `TICKS=3` (12.5 million states, 1.7 GB), and agreement with `PAIRS=1 DROPS=1 GATEWAY_RESTARTS=1` (4.9 million).

**Rules that the first draft of the design lacked or had wrong.** Each is now a planted mistake.

| rule | without it |
| --- | --- |
| When a head is dropped, its children send their kept reports to its partner. | B0 reports to A0, which is dead. B1 is on time, so B0 never covers, and no tick is ever recorded again. |
| A head passes on a shard's second report too, even after its bundle has gone. | B1 covers, so both heads get its report first. A0 ignores B0's, which the leader then never gets. |
| A replica that covers for a dropped partner sends its kept reports, and not only its frames. | B1 says "finished" and dies. A1 never gets a report of B, so it sends no bundle, and the leader lacks A1's own report. |
| A shard's last replica gets frames from both sides, including the kept ones. | A0 is dropped. B1 says "finished" and dies. A1 has no partner that would prompt a request. |
| A request for a tick that is not finished yet is kept. | A0's frames reach only B1, which runs ahead. B0 asks A1 too early. A0 then says "finished" and dies, so A1 does not cover, and B0 is stuck. |
| The frames of the recorded tick itself are kept, and a later frame from one receiver does not free them. | B1 moves on, A1 discards the tick, and B0 then asks for it. |
| A record comes from the replicas in the roster, and must pass the ledger's check even when they agree. | Both of B's replicas take the corrupt A0's frames. A0 is dropped, and they agree on a wrong tick. |
| An alarm doubts every tick from the first unrecorded one to the last that may have been published. | A difference in tick 2 is seen first, and a gateway has published a wrong tick 1. |
| A gateway compares the log's records with what it has published, even after an alarm, and its own alarm widens the doubt. | It publishes tick 1 from the corrupt A0. A0 is dropped, A1's tick 1 is recorded, and the leader's alarm starts at tick 2. |
| A new gateway answers from its first horizon *minus one*. | In a finished run the last tick is the horizon minus one, so it would never answer again. |

**What the design does not promise.**
1. *Ticks can wait for a Drop*, in one case: each side has lost a replica, neither is dropped yet, and one of them told its partner
   "finished" before it had delivered that tick's frames and report. If A0 and B1 both do so, A1 and B0 each lack a tick, and neither has a
   reason to cover or to ask. Covering every kept tick at once does not help, since nobody covers. Losses on one side never stall a
   tick, and after the drops the run always goes on. To remove the case, "finished" would have to wait until the frames and the report
   are acknowledged.
2. *A wrong tick can be recorded and saved if the sound partner is dropped.* An alarm may still follow, from a gateway that has both reports.
   So an alarm can doubt ticks that are recorded or saved already, and [the run then stays halted](bugs/bug-resumed-from-a-doubted-tick.md).
3. *A wrong tick can be published with no alarm though the partner stays*, if the corrupt replica is dropped or rolled back before the leader has its
   report, and the machine of the gateway that published the tick restarts before it sees the right one. The log and the later ticks are right.

**A wrong guess.** We planted a gateway that publishes beyond its own horizon, and spin found no harm: a report proves that its tick was sealed.
The gateway needs the horizon only for the tick's table, so it should hold a report that comes early, and not refuse it.

**What they leave out.** Moves and joins, a tree of more than two shards, schedule updates on their way down the tree, the contents of
query answers, a second corruption, a second gateway, and all timing.
saved tick, which is saved again if it loses its copies while the run rests on it, and an etcd that is right. Archives, repair, queries and an etcd that loses writes are left to the simulator.
