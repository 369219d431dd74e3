// A copy of a helper's folder has its id and its votes, so copies of a whole pool's folders could take runs
// that the pool still serves. A folder therefore notes where it is: the host's name, its path and its stamp.
// One that is found elsewhere has moved, or is such a copy, and its helper waits as
// helper/core/generation.hpp says. These calls block.
#pragma once

#include "helper/setup/file_stamp.hpp"

namespace tp {

struct FolderPlace {
  static constexpr const char* kFile = "place";
  std::string host;  // Empty once a copy of the folder has taken its place.
  std::string path;
  FileStamp stamp;
  std::vector<uint64_t> generations;  // Those of its pool that it has heard of.
  std::vector<std::string> moves;     // One is drawn whenever it is let in at a new place.
  bool is_move_told = false;          // The last, to the store.
  MSGPACK_DEFINE(host, path, stamp, generations, moves, is_move_told)
};

std::string host_name();

// For a folder that holds nothing, or is from a release that noted no place.
Result<> note_place(const std::filesystem::path& folder);
// Its note, if it is not where that says. One that was only renamed still is.
Result<std::optional<FolderPlace>> find_former_place(const std::filesystem::path& folder);
// For a folder that is in its place, perhaps under a new name.
Result<> note_path(const std::filesystem::path& folder);
// For a folder that has been let in. With a take-over, it has no `generations`.
Result<> accept_new_place(const std::filesystem::path& folder, const std::vector<uint64_t>& generations);
// From then on it counts as moved, and only a take-over lets it in.
Result<> give_up_place(const std::filesystem::path& folder);

Result<FolderPlace> read_place(const std::filesystem::path& folder);
Result<> note_generations(const std::filesystem::path& folder, const std::vector<uint64_t>& generations);
Result<> note_move_is_told(const std::filesystem::path& folder);

}  // namespace tp
