# A shorter manual

**The problem.** The README and `docs/` had 27,600 words, where we wanted about 20,000 for a competent newcomer. Most of their remedies had never been tried.
They now have about 20,800. With the bars of tables and other markup, `wc -w` gives 30,600 and about 22,600.

| option | verdict |
| --- | --- |
| drop what `--help`, `cluster.toml`, `/openapi.json` and the headers say | Done. It took the page of options from 1,335 to 509 by `wc -w` |
| move what few readers need | Done, and it is most of the gain: [the fine print](fine-print.md), [the byte layouts](byte-layouts.md), [the wildfire's checks](wildfire-checks.md), and the READMEs of `tests/` and `bench/` |
| shorten the numbered guarantees, or what is not promised | No. Dropping an exception would widen a promise |
| shorten every sentence | No. That is how the last release's manual became hard to read |

## What trying the remedies showed

We followed the text at 5054ec69, with three to seven `node`s on one machine, a small hotspot scenario and TLS. After most recoveries we counted the acknowledged inputs, and all were there.

These worked as written: each recovery of etcd but the first row below, `forget`, replacing a machine's disk, new credentials, a snapshot from the stores, the upgrade of 897f3e2's folders, and the
remedies for two machines of three, three stores of seven, a restored machine, a nameless folder, a `node` that stays and one that is slow to exit.

| the manual said | what happened |
| --- | --- |
| To begin anew after etcd is lost, delete the `begun` files. | If the stores still have their data, the run halts again, with "etcd has lost or changed entry 32". Nothing is harmed. Every `--data` must be empty. The status still gives the old advice. |
| A snapshot from the stores recovers an input that a refounded run has lost. | That run has forked by then, so `snapshot` refuses the folders together. It needs the one folder alone, and then `--accept-incomplete`. |
| Start the cluster that was made from the stores' snapshot. | Its nodes refuse the old `--data`. |
| Drain before you pause. | `drain` returns at once, so a pause straight after it still begins a generation. |
| Stop each `node`. | Without etcd that takes 10 s and ends with 1, which looks like a failure of the recovery. |
| Run the README's commands, and then the guide's. | Both used `--dir run`, so the second scenario was refused. |

We did not try the remedies that need slow links or disks, changing addresses, a damaged database, Slurm or systemd.

## The second shortening

New features had brought the manual to 36,100 words by `wc -w`, against a limit of 26,000. The wildfire's pages, the reference and the internals had 18,750 of those, and now have under 12,900.

| change | where the text went |
| --- | --- |
| The wildfire's page no longer lists each case that the import refuses. | The refusal says what to set, and [the fine print](fine-print.md) keeps the rules. Every key is still on the page. |
| The HTTP page no longer lists routes, parameters and members. | `/openapi.json` had them already. |
| The internals keep the steps of each mechanism, without its thresholds. | The entries on each decision had them already, or the fine print has. |
| The commands that run the suites left `docs/`. | They are in `tests/README.md`, so these 489 words were moved and not saved. |

The manual no longer links to the fine print. That page had claimed to describe today's program, but still gave Finney's crown fire as the only one, 20 minutes for a spot fire, and spares for rebuilds.
A page that users need belongs where it is kept up.

To see that no key was lost, we listed every name in the old pages' code spans, and looked for it in the new pages, `--help` and `/openapi.json`. Those that are gone are names of classes and files, and producers' labels, which the page links to.
