# Large buffers reuse their pages

In an unpaced run of valleys-120m on a busy machine, the slow ticks all had one explanation: a worker began 125 to 479 ms late,
waiting for its checkpoint to be copied. It held about 25 MB. Copying that should take a few milliseconds.

Buffers of 2 MiB and more were mapped afresh in huge pages, and unmapped when freed. My first test of that found nothing wrong,
because it asked for the same few pages again and again. But this virtual machine hands free memory back to its hypervisor
after two seconds, and checkpoints are five seconds apart.

| filling 24 MiB | ms, typically |
| --- | --- |
| memory that the process already has | 3 to 8 |
| new huge pages that were freed a moment ago | 5 to 10 |
| new 4 KiB pages | 20 to 50 |
| new huge pages that the hypervisor has taken back | 30 to 70 |

Chunks differ in size, so a pool of whole buffers would waste memory, and a worker's memory is a hard limit. Leaving them to
`malloc` would bound nothing either. So a freed buffer is kept as loose pieces (huge pages, and 128 KiB for its tail), and `mremap`
moves those into the next buffer, whatever its size. Nothing fragments, and since spares are used before new pages, the
process never holds more of either kind of piece than it has needed at once. A piece that is idle for 12 to 24 s goes back.

| filling 120 MiB of chunks every 5 s, ms | first | the next eight |
| --- | --- | --- |
| mapped afresh | 210 | 183, 43, 110, 231, 41, 109, 50, 155 |
| with spares | 101 | 27, 43, 19, 21, 32, 25, 30, 41 |

The price is that resident size stays at its recent peak, with the checkpoint's copy, rather than falling between checkpoints.
A worker's budget already allows for that copy. The first checkpoint, and the growth since the last, still pay for new pages.
The machine was busy throughout, and the 479 ms was surely not all page faults.

Smaller buffers stay with `malloc`, with fixed thresholds, so that it keeps up to 12 MiB free. A link that receives 1 MB frames
then takes 1 page fault for each MB rather than 25.

**Since then.** Workers have threads, and spares are whole huge pages that are reused without `mremap`: see [threads.md](threads.md).
