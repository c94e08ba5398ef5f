# A move of over 4 GiB hangs for ever

A link with over 4 GiB waiting was broken on purpose. After a break a worker queues all the frames that it has kept, which broke the link
again before a byte was written. The worker was so busy with this that its loop never looked at its sockets, but it still sent heartbeats.
Found by the review of b246a04.

Frames no longer count towards the limit of the tick lane. The queue shares their memory with the sender, which keeps them anyway, so the
break freed nothing. The loop also polls at least once in each turn now.

`RawLinksTest.AMoveOfAnySizeMayWaitForItsLink` shows it. The poll has no test of its own. The fix has no known cost.
