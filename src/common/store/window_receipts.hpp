// What a run's own folder says of its windows. It goes wherever the folder does, and outlasts the windows
// and the run's note. Every call blocks.
//
//   NAME/RUN/windows/LENGTH-HASH    under this name, the run has had a run of windows declared
//   NAME/RUN/windows/LENGTH/WINDOW  that window is published, and so are all before it
//   the same, with ".begun"         until then: it has been begun from the steps in this very folder
#pragma once

#include <set>

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

struct WindowsHome {
  RunId source;  // As it was called then.
  RunId target;
  // How many windows it had then. Where the run is named, only those of a pool that noted none as begun.
  StepIndex earlier = 0;
  MSGPACK_DEFINE(source, target, earlier)
};

// By the windows' length.
using WindowsHomes = std::map<uint32_t, std::vector<WindowsHome>>;
Result<WindowsHomes> read_windows_homes(Store& store, const RunId& source);
Result<> note_windows_home(Store& store, uint32_t length, const WindowsHome& home);

struct WindowReceipt {
  // The names and levels of its results. Nothing if it was deleted or archived before anyone looked.
  std::optional<std::set<std::pair<std::string, uint32_t>>> results;
  MSGPACK_DEFINE(results)
};

Result<std::optional<WindowReceipt>> read_receipt(Store& store, const RunId& source, uint32_t length,
                                                  uint64_t window);
Result<std::optional<WindowsHome>> read_begun(Store& store, const RunId& source, uint32_t length,
                                              uint64_t window);
Result<> note_begun(Store& store, uint32_t length, uint64_t window, const WindowsHome& begun);
// The first one stays, and takes the place of that.
Result<> write_receipt(Store& store, const RunId& source, uint32_t length, uint64_t window,
                       const WindowReceipt& receipt);
// The window after the last that has a receipt, or 0.
Result<uint64_t> count_receipted(Store& store, const RunId& source, uint32_t length);
// For a copy of the source that lacks the steps of this window, and of later ones.
Result<> remove_receipts_from(Store& store, const RunId& source, uint32_t length, uint64_t window);

Result<std::vector<std::string>> receipt_folders(Store& store, const RunId& source);

// The run that has this run of windows. Nothing if it has left the store.
Result<std::optional<RunId>> find_source_of_windows(Store& store, const RunId& windows);
// The same, but past a run of derived steps to the one that writers have sent.
Result<std::optional<RunId>> find_origin_of_windows(Store& store, const RunId& windows);
// Whether the source has filled a window that they lack.
Result<bool> has_window_due(Store& store, const RunId& source, const Declaration& windows);
// kDenied if the name has no owner, and another user's windows of it are still there.
Result<> check_no_former_windows(Store& store, const std::string& name, const std::string& user);

}  // namespace tp
