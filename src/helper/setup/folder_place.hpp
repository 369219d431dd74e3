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
  uint64_t generation = 0;    // Of its pool, or 0 until it has heard of one.
  std::string move;           // Drawn when it was last let in at a new place.
  bool is_move_told = false;  // To the store.
  MSGPACK_DEFINE(host, path, stamp, generation, move, is_move_told)
};

std::string host_name();

// For a folder that holds nothing, or is from a release that noted no place.
Result<> note_place(const std::filesystem::path& folder);
// Its note, if it is not where that says. One that was only renamed still is.
Result<std::optional<FolderPlace>> find_former_place(const std::filesystem::path& folder);
// For a folder that is in its place, perhaps under a new name.
Result<> note_path(const std::filesystem::path& folder);
// For a folder that has been let in. With a take-over, its `generation` is 0.
Result<> accept_new_place(const std::filesystem::path& folder, uint64_t generation);
// From then on it counts as moved, and only a take-over lets it in.
Result<> give_up_place(const std::filesystem::path& folder);

Result<FolderPlace> read_place(const std::filesystem::path& folder);
Result<> note_generation(const std::filesystem::path& folder, uint64_t generation);
Result<> note_move_is_told(const std::filesystem::path& folder);

}  // namespace tp
