# `seeds` took tokens from their users

**Found by** an independent test of the operator's tools.

**Symptom.** After root ran `seeds`, each token belonged to root, and its user could not read it. A symbolic link was replaced by a file.

**Cause.** A fresh private file was renamed over the old one.

**Fix.** The fresh file first gets the old one's owner, group, mode and access list, or else the command fails and leaves it. A link is followed before the file is read. `token` does the same when it
issues a user's token again, but not over another user's. Writing in place would keep all that too, but a rank could read half a file.

**Test.** `tests/cli/test_operator_files.py::test_a_token_keeps_its_owner_mode_and_link` and the test after it, which fail on 598ee29.

**Cost.** An operator who may not give a file to its owner now gets an error.
