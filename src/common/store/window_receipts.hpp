// What a run's own folder says of its windows. It goes wherever the folder does, and outlasts the windows
// and the run's note. Every call blocks.
//
//   NAME/RUN/windows/LENGTH-HASH    under this name, the run has had a run of windows declared
//   NAME/RUN/windows/LENGTH/WINDOW  that window is published, and so are all before it
#pragma once

#include <set>

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

struct WindowsHome {
  RunId source;  // As it was called then.
  RunId target;
  // A window that was begun from these very steps, and its index in the target. It may lack its receipt.
  std::optional<std::pair<uint64_t, StepIndex>> begun;
  MSGPACK_DEFINE(source, target, begun)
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
// The first one stays.
Result<> write_receipt(Store& store, const RunId& source, uint32_t length, uint64_t window,
                       const WindowReceipt& receipt);
// The window after the last that has a receipt, or 0.
Result<uint64_t> count_receipted(Store& store, const RunId& source, uint32_t length);

Result<std::vector<std::string>> receipt_folders(Store& store, const RunId& source);

// The run that has this run of windows. Nothing if it has left the store.
Result<std::optional<RunId>> find_source_of_windows(Store& store, const RunId& windows);

}  // namespace tp
