#include "rank/launch/failed_starts.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <sstream>

#include "rank/launch/launcher.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOpened = ".opened";  // Ends the name of the file of a program that has opened a run.

struct Start {
  uint32_t failed = 0;
  pid_t owner = 0;  // Of the file. Its forked children leave that alone.
  std::string folder;
  std::string file;
};

Start& this_start() {
  static auto& start = *new Start;  // Exit handlers need it.
  return start;
}

// `tidepool run` deletes its folder of notes, but that is only on its own machine.
fs::path place_for_files(const Surroundings& surroundings) {
  std::error_code none;
  const fs::path notes = surroundings.text(kNotesVariable);
  return fs::is_directory(notes, none) ? notes : fs::absolute(surroundings.text("TMPDIR", "/tmp"), none);
}

bool make_own_folder(const fs::path& folder) {
  mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  return lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
}

// Failures after an opening need no count while they are the only ones: the run refuses a second program.
uint32_t count_dead(const fs::path& folder) {
  uint32_t dead = 0;
  bool have_all_opened = true;
  std::error_code gone;
  for (const auto& file : fs::directory_iterator(folder, gone)) {
    std::istringstream name(file.path().filename());
    uint32_t pid = 0;
    uint64_t birth = 0;
    char dash = 0;
    if (!(name >> pid >> dash >> birth) || is_running(pid, birth)) continue;
    ++dead;
    have_all_opened &= file.path().extension() == kOpened;
  }
  return have_all_opened ? 0 : dead;
}

void note_exit(int status, void* /*unused*/) {
  const Start& start = this_start();
  if (status != 0 || start.owner != getpid()) return;
  unlink(start.file.c_str());
  unlink((start.file + kOpened).c_str());
  rmdir(start.folder.c_str());
}

}  // namespace

void note_start() {
  const Surroundings surroundings;
  const std::optional<uint64_t> rank = key_of_scripted_rank(surroundings);
  const Ancestry ancestry(surroundings);
  if (!rank || ancestry.processes().empty()) return;
  const fs::path folder = place_for_files(surroundings) / fmt::format("tidepool-rank-{:016x}", *rank);
  // A program may kill its workers, and is no failure for that.
  const bool is_worker = ancestry.program() > 0;
  if (!is_worker && !make_own_folder(folder)) return;
  Start& start = this_start();
  start.failed = count_dead(folder);
  if (is_worker) return;
  const ProcessInfo& own = ancestry.processes().front();
  start = {start.failed, getpid(), folder, folder / fmt::format("{}-{}", own.pid, own.birth)};
  std::ofstream(start.file).close();
  on_exit(note_exit, nullptr);
}

void note_opening() {
  const Start& start = this_start();
  if (start.owner == getpid()) std::ignore = std::rename(start.file.c_str(), (start.file + kOpened).c_str());
}

uint32_t failed_starts() { return this_start().failed; }

}  // namespace tp
