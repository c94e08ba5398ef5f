# The stores keep what cannot be computed again

## The problem

Inputs and manifests were in etcd alone. The stores [witnessed](witness.md) only a position, so they could show that etcd had lost an input, but not
bring it back. Every way of losing etcd's log lost data, and each had been patched by itself.

## What we do

A `Witness` names the *essentials* of the log by five hashes. A store fetches the pieces that it lacks from the leader, syncs them, and only then syncs
the position. So every rule that counts witnesses now counts copies, and none had to change. The leader names only what etcd has committed, so no
refused input reaches a store. [formats.md](../docs/reference/formats.md#a-stores-folder) has the files.

| option | | |
| --- | --- | --- |
| Send the new inputs with the call | The leader must track what each store has and what is on its way. Repeating such messages has [flooded links before](bugs/bug-input-log-never-reaches-workers.md). | not built |
| One file, appended to | Needs a new kind of disk request, repair of torn ends, and truncation after a fork. Manifests would need a second mechanism. | not built |
| Pieces that are named by their hash, and that the store asks for | One mechanism for new, old, damaged and upgraded stores. No file is ever changed, and a sound piece from any folder will do. An input waits for one more round trip and one more synced file. | chosen |

| what bounds the cost | without it, by calculation |
| --- | --- |
| A store asks for one piece of 32 KiB at a time, and repeats a request only on a call from the leader, ever more rarely. The leader has 256 KiB under way in all. | A full log of 16 MiB would be queued for each new store, ahead of its heartbeats' answers. |
| A store names the last piece that it has, and gets only what follows. | An input of 100 bytes would cost 16 KiB for each store, in the mean. |
| Seven stores keep the manifests, and only the saved tick waits for two of them. | A manifest of 2 billion cells, 640 KB, would cost 640 MB on 1,000 machines, and the ceiling would wait for it. |

With no new input, a call is at most 46 bytes longer, and still costs one synced file.

The median wait for an input's answer rose from 31 to 36 ms: 100 inputs to each of two runs of `up`, in turn, on four cores of a busy host.

## How many folders are enough

Any majority has every acknowledged input, unless one of its folders is an old copy, and a folder cannot show that it is not. So `snapshot --stores` uses
the rule of a start from cold, which is three of three. It writes what it finds in fewer, but does not exit 0. spin finds the loss if a majority is believed.

We guessed that the check for forks was only a courtesy, and left it out of the model. spin at once lost an input: the furthest folder had witnessed an
entry that etcd forgot, and the others had acknowledged another in its place.

## What is left

- The leader sends every input to every store itself. A full log on 1,000 machines is 16 GB. Any store could serve pieces, but only over links that are up.
- Stores and the leader hold the input log in memory once more, which is at most about 20 MiB.
