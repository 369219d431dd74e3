# A refused `open` dropped puts that had been taken

**Found** by an independent test of the clients. A program opened its run's name again with another shape, and caught the conflict. Up to 342 valid puts then failed for good as "not declared".

**Cause.** The rank gave the new declaration to its uplink, under the run's name, before the pool had judged it. Blocks were checked against it meanwhile. If the uplink died then, the retried
`open` could also go out under the old declaration, and succeed.

**Fix.** JOIN carries its own declaration and changes nothing in the uplink, and a forwarded request needs none. Only a declaration that the pool has accepted is attached.
If the pool accepts a second one, because the run's folder was removed, the connection refuses it.

**Test.** `tests/writer/test_taken_puts.py::test_a_refused_declaration_has_no_effect`, with a shared, a private and a killed uplink. All three fail on 598ee29.

**Cost.** The messages between rank and uplink changed, and a declaration crosses that link twice.
