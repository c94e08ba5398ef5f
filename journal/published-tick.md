# Queries are answered from the published tick

## The problem

Every query [was bound to the next tick](queries.md), so it waited half a period at the median, and a client that asks one after another got ten
answers a second. But between two paced ticks the owners still hold the published one.

## Which tick

| option | verdict |
| --- | --- |
| a second copy of the cells, so that the published tick is always at hand | It doubles memory and its traffic, and undoes sweeping in place. It would only help while a step runs, which is a third of the time |
| always ask for the published tick, and fall back on `late` | While a step runs, every query makes a trip for nothing. A replica that lags would answer for a tick that another gateway has already left behind |
| **ask for it until the next tick is due**, by the gateway's own clock | Nobody begins a tick before it is due, so until then no gateway has a later one. If the clock is wrong, `late` still mends it |

No promise rests on the clock: the tick is never below what this gateway has published, nor below `min_tick`. Windows that read more than 512 x 512
cells still wait for the next tick. A capture is not interrupted, so they should begin when the most idle time is left.

Waiting for a tick had made equal queries share one flight. Without that, the forecasters' favourite windows would be fetched for each client, so
the gateway keeps the latest 32 MiB of answers, and their renderings, until the next tick is due. That is in the state machine, where the simulator sees it,
although the HTTP threads could have served them with two hops fewer. Its clients now ask for a window again, and pass on other gateways' ticks. An answer that
outlives its tick is caught in 45 of 60 seeds, and one that ignores `min_tick` in 9.

## Throughput

Cores of the gateway, by `perf`, over HTTPS on a busy machine; one run each. These changes were made together, but each shows in one row.

| | before | after | what changed |
| --- | --- | --- | --- |
| the state machine's thread, 1,500 different windows a second | 0.55 | 0.26 | Rows travel without their positions, which halves hotspot's. A quarter of the time was page faults, because `malloc` gave its heap back in every tick |
| the workers' loops, the same | 0.72 | 0.56 | the same packing |
| the HTTP threads, 3,000 of the mix a second | 1.40 | 0.91 | Asio's TLS stream makes a system call for each 16 KiB. Seven records now go at once |

Besides, the gateway no longer visits every flight for each new query, sorts runs of rows instead of rows, has up to 12 threads for clients instead
of 4, and uses [the fast cipher](checkpoint-cost.md) for TLS 1.3. The threads are most of the gain in points: one still costs over 100 us, of which 43% is
the kernel, 13% OpenSSL, 10% `malloc` and 9% Asio, with no function of ours above 1.5%.

A format of bitmaps and planes would be as small as packed rows, and spare the owners a pass. But it is larger than plain rows for wide steps, so every bound on an
answer's size would have needed a second case.
