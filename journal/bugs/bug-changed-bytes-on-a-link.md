# Without TLS, bytes that changed on a link were believed

**How it showed.** With `--insecure`, a byte that was changed on the wire under a good TCP checksum gave wrong cells with status 200. In a frame, it
halted the run on an alarm. Found by the review of b246a04.

**The cause.** A message had no checksum.

**The fix.** Each message's envelope holds a checksum of its contents, and one of its own, since a size that had grown would be waited for. A mismatch
breaks the link, and the sender then sends again, as after any break. TLS links use the same envelope. The hello ends in a checksum too. At first it had none, and
one changed bit could give a member another's address for as long as the link lasted.

**The test.** `NoChangedBitOfAMessageIsPassedOnOrWaitedFor` in `tests/unit/io/links_test.cpp` flips every bit of a message in turn, and
`NoChangedBitOfAHelloGivesAMemberAnotherAddressOrLane` does so for a hello. The fault tests that send garbage, and `fuzz_link`, give it right
checksums, since it would otherwise never reach the checks of size or the decoder.

**The cost.** The wire format changes: each message is 16 bytes longer, and a hello 17. Both ends hash it on their main thread, which was measured at 39 GB/s for 64 KiB
and 10 GB/s for 256 MiB. The effect on a tick was not measured.
