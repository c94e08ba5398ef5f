# Transcripts that survive changes to the protocol

**The problem.** Only random seeds tested takeovers, rollbacks and lost entries, and any change gives a seed another story. We
wanted fixed stories, as in etcd's `raft/testdata`, just as the worker was about to be rebuilt. So they must not all need
rewriting after each change.

| option | verdict |
| --- | --- |
| record the simulator's trace of one seed | every new message or timer shifts all later random numbers. Not tried |
| deliver each message by an explicit command, as etcd does | one tick of two workers is about twenty lines, and a start from cold about seventy. Not tried |
| **the simulator's world with no chance in it, and stories that run until something happens** | chosen. It also gives each story the simulator's checkers |

Three things keep the output still. Every message and request takes one millisecond and computing takes none, so each millisecond's
lines can be sorted by process. A story prints only the lines and fields that it names, and each only once. And ticks are printed
relative to one that the story names. With the lookahead tripled and heartbeats every 170 ms in place of 250, all eleven
transcripts passed without a rewrite.

**What they catch.** Thirteen of the sixteen planted bugs fail a transcript even with `--rewrite`. Two of those, `hasty-death` and
`no-resend`, passed 60 seeds of the simulator. No story covers `input-in-replay`, `nobody-evicted` or `status-goes-back`.

**Wrong guesses.** The first takeover story froze the old leader, and passed with fencing removed: on waking, the leader read the new
term in the workers' heartbeats and stepped down before it could write. The story now cuts it off. The first story with an input
checked only the client's answer, and passed with a leader that acknowledges too early, because the gateway waits for the log
too. It now checks the leader's reply.
