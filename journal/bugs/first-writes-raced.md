# One of a new store's first writes failed

**Found** by CI: `StoreContract.ListsMoreThanOnePage` failed once, with "does not exist" for the store's folder.

**Cause.** A thread found the folder absent. Another then made and marked it. The first saw the mark, and returned the error from its earlier look.

**Fix.** The folder is opened after the mark has been seen, not before.

**Test.** `NewFolderStore.TakesFirstWritesThatComeAtOnce`. With four copies on three cores it failed 15 times of 16 without the fix, and never with it. On idle cores it passed without the fix too.

**Cost.** None once the store is marked.
