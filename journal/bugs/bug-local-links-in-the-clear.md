# Cells crossed the loopback unencrypted

**Found by** a model that listed the known bugs.

**How it showed.** Whoever could capture packets read cells and messages between two processes of one machine.

**Cause.** TLS only authenticated such links, [for speed](../links-within-a-machine.md).

**Fix.** That way round the cipher is deleted. Unix sockets would have kept the speed, but need a second kind of address throughout.

**Test.** `SameMachine.WhatStaysInTheKernelIsEncrypted`, whose predecessor asserted the opposite.
