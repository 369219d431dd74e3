#include "helper/setup/twins.hpp"

#include <sys/stat.h>

#include <fstream>

#include "helper/setup/folder_notes.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/noted_count.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kQuestion = "?";
constexpr const char* kAnswer = "!";

// kNotFound if the folder has no name in the store yet.
Result<std::string> key_of_question(const fs::path& folder) {
  return read_note<NotedCount>(folder).and_then(
      [](const std::optional<NotedCount>& noted) -> Result<std::string> {
        if (!noted) return fail(Code::kNotFound, "its folder has no count");
        return ".pools/questions/" + noted->name;
      });
}

Result<> say(const fs::path& folder, Store& store, const char* text) {
  return key_of_question(folder).and_then(
      [&](const std::string& key) { return store.put(key, {Buffer(std::string(text))}); });
}

Result<bool> is_said(const fs::path& folder, Store& store, const char* text) {
  const Result<Buffer> said =
      key_of_question(folder).and_then([&](const std::string& key) { return store.read_all(key); });
  if (!said && said.error().code != Code::kNotFound) return fail(said.error());
  return said && said->text() == text;
}

}  // namespace

Result<std::string> mounting_of(const fs::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0)
    return fail(Code::kUnavailable, "cannot look at {}", folder.string());
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} {}", boot, status.st_dev, status.st_ino);
}

Result<bool> may_have_a_twin(const fs::path& folder) {
  const Result<std::optional<NotedCount>> note = read_note<NotedCount>(folder);
  if (!note) return fail(note.error());
  const std::optional<NotedCount>& noted = *note;
  if (!noted || noted->mounting == mounting_of(folder)) return false;
  return read_place(folder).map(
      [](const FolderPlace& place) { return place.moves.empty() || place.is_move_told; });
}

Result<> ask_for_a_twin(const fs::path& folder, Store& store) { return say(folder, store, kQuestion); }

Result<bool> has_a_twin_answered(const fs::path& folder, Store& store) {
  return is_said(folder, store, kAnswer);
}

Result<> take_the_place_of_any_twin(const fs::path& folder, Store& store) {
  return key_of_question(folder)
      .and_then([&](const std::string& key) { return store.remove(key); })
      .and_then([&] { return read_place(folder); })
      .map([&](const FolderPlace& place) {
        std::ignore = accept_new_place(folder, place.generations);  // A helper must start on a full disk too.
      });
}

Result<> answer_any_twin(const fs::path& folder, Store& store) {
  return is_said(folder, store, kQuestion).and_then([&](bool is_asked) {
    return is_asked ? say(folder, store, kAnswer) : Result<>();
  });
}

Result<bool> is_replaced_by_a_copy(const fs::path& folder, Store& store) {
  const Result<std::optional<NotedCount>> note = read_note<NotedCount>(folder);
  if (!note) return fail(note.error());
  const std::optional<NotedCount>& noted = *note;
  if (!noted) return false;
  const Result<FolderPlace> place = read_place(folder);
  if (!place) return fail(place.error());
  if (place->host.empty()) return false;
  const std::string key = ".pools/moves/" + noted->name;
  const std::vector<std::string>& own = place->moves;
  if (own.empty() || place->is_move_told) {
    const Result<Buffer> last = store.read_all(key);
    if (!last && last.error().code != Code::kNotFound) return fail(last.error());
    if (last && std::ranges::count(own, last->text()) == 0) return true;
    // A store that was restored may have an earlier one of its own moves, or none.
    if (own.empty() || (last && last->text() == own.back())) return false;
  }
  return store.put(key, {Buffer(std::string(own.back()))})
      .and_then([&] { return note_move_is_told(folder); })
      .map([] { return false; });
}

}  // namespace tp
