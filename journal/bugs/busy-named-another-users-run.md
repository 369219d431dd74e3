# A BUSY answer named another user's run

**Found by** a tester, before any release had it.

**How it shows.** The store refuses packs until staging space is full. Bob's send is then BUSY with `the store fails: cannot write .../patent/0/UID/steps/...`, which is a pack of Ann's. His token's `status` repeats what his ranks were told.

**Cause.** A helper keeps the store's answer to its last write, whoever's pack that was, and gave it to every sender that it refused.

**Fix.** The helper notes whose pack it was. Another user gets the kind of cause without the answer. Cutting the path out of the answer would not do, since a server or a proxy may quote it in any form. Operators' alerts are unchanged.

**Test.** `test_the_stores_answer_about_one_users_pack_is_kept_from_another`.
