#include "helper/setup/helper_folder.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "common/pool/folder_lock.hpp"
#include "common/pool/private_file.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/earlier_holdings.hpp"
#include "helper/setup/folder_id.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/old_votes.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 4> kPhaseNames = {"starting", "serving", "draining", "drained"};

// Release 0.3.1 refuses any end but its own. Those before take it for part of the id, which they then refuse.
constexpr std::string_view kIdEnd = "\n\n";
constexpr std::string_view kEarlierIdEnd = "\n";

std::string phase_line(HelperPhase phase) {
  return fmt::format("{} {}\n", getpid(), kPhaseNames.at(static_cast<size_t>(phase)));
}

FolderState read_phase(const fs::path& folder) {
  pid_t pid = 0;
  std::string name;
  std::ifstream(folder / "phase") >> pid >> name;
  const auto* const known = std::ranges::find(kPhaseNames, name);
  return {pid, known == kPhaseNames.end() ? HelperPhase::kStarting
                                          : static_cast<HelperPhase>(known - kPhaseNames.begin())};
}

Result<> check_id(const HelperId& id) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.'; };
  if (!id.empty() && id.size() <= kMaxNameBytes && std::ranges::all_of(id, plain)) return {};
  return fail(Code::kInvalid, "a helper's id is 1 to {} letters, digits, '-', '_' or '.', not \"{}\"",
              kMaxNameBytes, id);
}

Result<HelperId> settle_id(const fs::path& folder, const HelperId& wanted, const HelperId& fresh) {
  Result<std::string> remembered = read_helper_id(folder);
  if (!remembered && remembered.error().code != Code::kNotFound) return remembered;
  if (!remembered) {
    const HelperId& id = wanted.empty() ? fresh : wanted;
    return check_id(id).map([&] { return id; });
  }
  if (!wanted.empty() && wanted != *remembered) {
    return fail(Code::kConflict, "{} belongs to helper {}, and cannot be used as {}", folder.string(),
                *remembered, wanted);
  }
  return check_id(*remembered).map([&] { return *remembered; });
}

// A helper that has drained needs none of its votes.
Result<> check_migrated(const fs::path& folder, bool has_drained) {
  if (has_drained) return retire_old_votes(folder);
  return has_old_votes(folder).and_then([&](bool is_old) -> Result<> {
    if (!is_old) return {};
    return fail(Code::kConflict,
                "a helper of an earlier release ended in {} without draining. With all helpers stopped, run "
                "`tidepool migrate POOL FOLDER...` with the folder of every helper",
                folder.string());
  });
}

// A folder that has drained holds nothing, so it may be anywhere.
Result<> note_first_place(const fs::path& folder, bool has_drained) {
  if (has_drained) return note_place(folder);
  std::error_code unknown;
  if (fs::exists(folder / FolderPlace::kFile, unknown) || unknown) return {};
  return note_earlier_runs(folder).map([&] {
    std::ignore = note_place(folder);  // A helper must start on a full disk too.
  });
}

}  // namespace

Result<> make_helper_folder(const fs::path& folder) {
  std::error_code unknown;
  return fs::is_directory(folder, unknown) ? Result<>() : make_private_folder(folder);
}

Result<HelperId> claim_helper_folder(const fs::path& folder, const HelperId& wanted, const HelperId& fresh) {
  if (const Result<> made = make_helper_folder(folder); !made) return fail(made.error());
  if (const Result<> locked = lock_folder(folder); !locked) return fail(locked.error());
  Result<HelperId> id = settle_id(folder, wanted, fresh);
  if (!id) return id;
  for (const char* journal : {"records", "votes"}) {
    if (const Result<> made = make_private_folder(folder / journal); !made) return fail(made.error());
  }
  const bool has_drained = read_phase(folder).phase == HelperPhase::kDrained;
  if (const Result<> migrated = check_migrated(folder, has_drained); !migrated) return fail(migrated.error());
  const Result<> numbered =
      has_drained
          ? renew_folder_id(folder)
          : settle_folder_id(folder, read_helper_id(folder).has_value()).map([](uint64_t /*number*/) {});
  if (!numbered) return fail(numbered.error());
  if (const Result<> written = write_helper_id(folder, *id); !written) return fail(written.error());
  if (const Result<> noted = note_first_place(folder, has_drained); !noted) return fail(noted.error());
  if (!has_drained) {
    announce_phase(folder, HelperPhase::kStarting);
    return id;
  }
  if (const Result<> released = release_folder(folder); !released) return fail(released.error());
  // This one is synced. If "drained" came back after a power cut, a folder with blocks would be deleted.
  return write_private_file(folder / "phase", phase_line(HelperPhase::kStarting)).map([&] { return *id; });
}

Result<HelperId> read_helper_id(const fs::path& folder) {
  return read_small_file(folder / "id").and_then([&](const std::string& text) -> Result<HelperId> {
    const size_t end = text.find('\n');
    if (end == std::string::npos || text.substr(end) == kIdEnd || text.substr(end) == kEarlierIdEnd)
      return text.substr(0, end);
    return fail(Code::kConflict, "{} is damaged, or from a later release", (folder / "id").string());
  });
}

Result<> write_helper_id(const fs::path& folder, const HelperId& id) {
  const std::string text = id + std::string(kIdEnd);
  return read_small_file(folder / "id") == text ? Result<>() : write_private_file(folder / "id", text);
}

void announce_phase(const fs::path& folder, HelperPhase phase) {
  // Overwritten in place, in one write: a rename over it would make ext4 flush it.
  std::ofstream(folder / "phase", std::ios::app).close();
  std::fstream(folder / "phase", std::ios::in | std::ios::out) << fmt::format("{:<32}", phase_line(phase));
}

bool announce_headway(const fs::path& folder) {
  std::error_code error;
  fs::last_write_time(folder / "phase", fs::file_time_type::clock::now(), error);
  return !error;
}

fs::file_time_type last_headway(const fs::path& folder) {
  std::error_code absent;
  return fs::last_write_time(folder / "phase", absent);
}

Result<> remember_failures(const fs::path& folder, FailureSetting setting) {
  return write_private_file(folder / "failures", fmt::format("{} {}\n", setting.failures, setting.changes));
}

FailureSetting remembered_failures(const fs::path& folder) {
  FailureSetting setting;
  const bool is_whole =
      static_cast<bool>(std::ifstream(folder / "failures") >> setting.failures >> setting.changes);
  return is_whole && setting.is_valid() ? setting : FailureSetting();
}

Result<> remember_level(const fs::path& folder, uint8_t level) {
  return write_private_file(folder / "level", fmt::format("{}\n", level));
}

uint8_t remembered_level(const fs::path& folder) {
  unsigned level = 0;
  std::ifstream(folder / "level") >> level;
  return static_cast<uint8_t>(std::clamp<unsigned>(level, kFirstLevel, UINT8_MAX));
}

FolderState inspect_helper_folder(const fs::path& folder) {
  const std::optional<pid_t> holder = folder_holder(folder);
  const FolderState written = read_phase(folder);
  return {holder, !holder || holder == written.pid ? written.phase : HelperPhase::kStarting};
}

}  // namespace tp
