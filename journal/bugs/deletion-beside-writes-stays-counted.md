# A deletion beside writes stayed counted

**Found by** the tester of [a fix for quotas](step-crawled-past-the-quota.md). The code before that fix has it too.

**How it shows.** Three runs send steps of 60 MB under a quota of 40, while their user runs `rm --before` every second. All sends then stay BUSY, with nothing
left to delete. 10 of 21 pools stalled for over 25 s. Two stalls ended after 80 and 89 s, and others outlasted the test. None of 7 stalled if senders waited during each deletion.

**Cause.** By reading: `Account::note_stored` takes only the net fall in stored bytes for deleted, so growth hides a deletion. The excess then looks deletable.

**Not fixed,** and no fix was tried. It does not show every time, so it has no test.
