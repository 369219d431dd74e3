# A bit that changed in a download was written back with a fresh checksum

**Found** by the tester of outside services. A pack that was brought back from `.removed/`, and a manifest that was adopted from an earlier vote, were stored damaged for good.

**Cause.** Neither path decoded what it copied.

**Fix.** A file from aside must have all its own checksums. It is read up to three times, and otherwise stays where it is. An index, whose checksums only its manifest can find, must read the same twice. A vote's name has the checksum of its bytes.

**Test.** `Namesakes.AFileThatIsReadWronglyIsNotBroughtBackSo` and `AgreeingStore.AVoteThatIsReadWronglyIsNotAdopted`.

**Cost.** Only on those paths.
