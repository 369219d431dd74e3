#include "helper/setup/folder_place.hpp"

#include <unistd.h>

#include <array>
#include <mutex>

#include "common/store/keys.hpp"
#include "helper/setup/folder_notes.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

template <class Change>
Result<> change_place(const fs::path& folder, const Change& change) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  return read_place(folder).and_then([&](FolderPlace place) {
    if (place.host.empty()) return Result<>();
    change(place);
    return write_note(folder, place);
  });
}

}  // namespace

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

Result<> note_place(const fs::path& folder) {
  return stamp_of(folder).and_then([&](FileStamp stamp) {
    return write_note(folder, FolderPlace{host_name(), folder, stamp});
  });
}

Result<std::optional<FolderPlace>> find_former_place(const fs::path& folder) {
  Result<std::optional<FolderPlace>> note = read_note<FolderPlace>(folder);
  if (!note) return note;
  const std::optional<FolderPlace>& noted = *note;
  if (!noted) return note;
  const Result<FileStamp> stamp = stamp_of(folder);
  if (!stamp) return fail(stamp.error());
  if (noted->host != host_name() || !noted->stamp.may_be(*stamp)) return note;
  if (noted->path == folder) return std::nullopt;
  // A snapshot of a file system keeps the stamps, and may be mounted beside it.
  const Result<FileStamp> former = stamp_of(noted->path);
  if (!former && former.error().code != Code::kNotFound) return note;
  if (std::error_code unknown;
      former && former->may_be(*stamp) && !fs::equivalent(noted->path, folder, unknown))
    return note;
  return std::nullopt;
}

Result<> note_path(const fs::path& folder) {
  return change_place(folder, [&](FolderPlace& place) { place.path = folder; });
}

Result<> accept_new_place(const fs::path& folder, const std::vector<uint64_t>& generations) {
  constexpr size_t kMostMoves = 256;
  Result<FolderPlace> former = read_place(folder);
  if (!former) return fail(former.error());
  std::vector<std::string>& moves = former->moves;
  if (moves.size() >= kMostMoves) moves.erase(moves.begin());
  moves.push_back(random_name());
  return stamp_of(folder).and_then([&](FileStamp stamp) {
    return write_note(folder, FolderPlace{host_name(), folder, stamp, generations, moves});
  });
}

Result<> give_up_place(const fs::path& folder) {
  return change_place(folder, [](FolderPlace& place) { place = {}; });
}

Result<FolderPlace> read_place(const fs::path& folder) {
  return read_note<FolderPlace>(folder).map(
      [](const std::optional<FolderPlace>& place) { return place.value_or(FolderPlace()); });
}

Result<> note_generations(const fs::path& folder, const std::vector<uint64_t>& generations) {
  return change_place(folder, [&](FolderPlace& place) { place.generations = generations; });
}

Result<> note_move_is_told(const fs::path& folder) {
  return change_place(folder, [](FolderPlace& place) { place.is_move_told = true; });
}

}  // namespace tp
