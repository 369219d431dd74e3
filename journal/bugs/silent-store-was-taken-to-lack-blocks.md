# A store that did not answer was taken to lack blocks

In a long store outage, `status` said for 60 s that saved blocks were out of reach. All were published once the store was back.

The search for the blocks of helpers that have gone took a failed listing for an empty folder. So a block that had reached the store before the outage counted as missing.

Now a block is missing only if the store answered every question about its step. Otherwise there is no alert, and the next report searches again.
Until then the pool is still said to bear 0, with the store as the cause: nobody has seen that the block is safe.

The test is `test_a_store_that_does_not_answer_is_not_taken_to_lack_a_block`.
