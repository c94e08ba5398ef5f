# A shorter edit loop

A change of one timeout rebuilt 298 of 595 files, and a file that sends one message took 11 s to compile.

| change | gain by itself |
| --- | --- |
| `Message` is a struct, whose copy, move and destructor are out of line | A file that sends one message takes 5.5 s for 11.2, and its object 0.1 MB for 7 |
| The timeouts are in a file for each topic, which only their users include | One of the clients' timeouts rebuilds only the files that name one |
| lld | Linking `tickgrid` takes 1.6 s for 7.5 |

The times are processor seconds from the review of d4218dbd, measured once on a busy host.

Together, on a quiet machine of 32 cores without ccache, in turn: after a change of one of the clients' timeouts, `tickgrid` compiled 179 files in 88, 85 and 81 s (2,300 processor seconds). It now compiles 5, in 12, 13 and 13 s (50).

What went wrong: the transcripts' runner named a message by its type, so every message became "Message". And g++'s link-time optimiser, which checks the one-definition rule, does not run under lld, so that build keeps the default linker.
