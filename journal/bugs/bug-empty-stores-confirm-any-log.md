# Empty stores confirmed any log

**How it showed.** In two ways.

- A second run was started by hand with the first one's etcd, prefix, scenario and `--cluster`, and with empty stores. It took over the log.
- One of etcd's machines and one store were down while an input was acknowledged. The other two of each lost their disks, and the stores were on
  machines without etcd, where no supervisor sees them. After `--refound-etcd` the run went on without the input.

Found by the review of b246a04, which named the cause, and in the second form by a second reader of [an earlier fix](../bug-two-lost-etcd-disks.md).

**Cause.** A new leader counted a store that had witnessed nothing as one that had no objection.

**Fix.** Once the log shows that it was ever witnessed, a new leader needs a witness from at least half of the listed stores, so that one is in every
majority. Otherwise it writes no entry, tells the stores nothing, and halts with "most stores are empty". A new store is listed only once it has
synced a witness, or a crash just after many had joined would look the same.

A run that has really lost most of its stores' disks has the same bytes as the second run, so only the operator can tell them apart.
`tickgrid trust-log` is that word. It is a command and not an option, so that it cannot stay in a unit file and count again.

**Tests.** Transcripts 105, 106 and 109; `test_trusted_log.py`; `tests/spec/witness.pml`; and the simulator's fault "turn etcd back and empty most stores".

**Cost.** If most stores lose their disks, or their `witness` files, and the leader changes before they have caught up, the operator must give one
more command. A store is listed one write to its disk later. `Command` has one more action, and nothing that is stored has changed.

**Mended since.** A gateway repeated the word to the next leader, which may have read another log. It now sends it once, and a word that is lost ends in a 503
(transcript 110). With one store of three empty and one away, the status called most of them empty, and did not name the one to bring back (transcript 111).
And the second run's coordinators [kept the first from leading](bug-second-run-keeps-the-lead.md).

**Old stores, which cannot be detected.** Let machine C fail at time t, with A and B going on. Then A and B lose etcd's disks, and their stores
are put back to t, or one is and the other is empty. Compare that with a power cut at t that costs A and B the same disks. Every byte that is left is
the same, so any rule does the same in both. The second is the very case that `--refound-etcd` is for, and a rule that halts in the first never
founds etcd again. Machines that have not rebooted do remember that etcd's log was longer, but so it is beside most sound survivors, and they
cannot tell whether what is missing was acknowledged. So [the run now halts in both](bug-refounded-log-goes-on.md).
