// A helper's folder.
//
//   lock                held by the helper while it runs
//   id                  whose journals these are, and two newlines, for which earlier releases refuse it
//   member              the number by which ledgers know the folder: see folder_id.hpp
//   pool, store         whom it serves: see allegiance.hpp
//   place, count        where it is, and how far its store had come: see folder_place.hpp, store_counter.hpp
//   phase               "PID PHASE", for whoever manages the process. Touched as a drain gets on
//   failures            the last FailureSetting that the helper has heard of, if not the default
//   level               the highest level that the helper has known its pool to have, if not the first
//   records/, votes/    the journals
//   earlier-votes/      what `migrate` has taken out of votes/
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/protocol/admin.hpp"
#include "common/protocol/failures.hpp"

namespace tp {

enum class HelperPhase : uint8_t { kStarting, kServing, kDraining, kDrained };

// With mode 0700. One that is there, such as a mount point, keeps its mode: the journals' folders are
// private.
Result<> make_helper_folder(const std::filesystem::path& folder);

// For the helper itself: makes and locks the folder, and returns the id to run under. That is the one which
// the folder remembers, else `wanted`, else `fresh`. kConflict if it is in use, belongs to another id, or
// has an earlier release's votes.
Result<HelperId> claim_helper_folder(const std::filesystem::path& folder, const HelperId& wanted,
                                     const HelperId& fresh);

// kNotFound if the folder has none.
Result<HelperId> read_helper_id(const std::filesystem::path& folder);
// From then on, no earlier release starts in the folder. It would drop the entries that it cannot read.
Result<> write_helper_id(const std::filesystem::path& folder, const HelperId& id);

// Not synced: losing kDrained only makes the folder be started and drained once more.
void announce_phase(const std::filesystem::path& folder, HelperPhase phase);

// False if the folder could not be written to.
bool announce_headway(const std::filesystem::path& folder);
// When its helper last announced a phase or headway.
std::filesystem::file_time_type last_headway(const std::filesystem::path& folder);

Result<> remember_failures(const std::filesystem::path& folder, FailureSetting setting);
// The default if the folder has none that is whole.
FailureSetting remembered_failures(const std::filesystem::path& folder);

Result<> remember_level(const std::filesystem::path& folder, uint8_t level);
// The first level if the folder has none.
uint8_t remembered_level(const std::filesystem::path& folder);

struct FolderState {
  std::optional<pid_t> pid;  // Of the helper that runs in it.
  HelperPhase phase = HelperPhase::kStarting;

  // Nothing in the folder is needed any more.
  [[nodiscard]] bool disposable() const { return !pid && phase == HelperPhase::kDrained; }
};

FolderState inspect_helper_folder(const std::filesystem::path& folder);

}  // namespace tp
