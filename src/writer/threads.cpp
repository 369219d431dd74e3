#include "writer/threads.hpp"

#include <link.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <span>

#include "writer/process.hpp"

namespace tp {
namespace {

// Their threads run none of the program's code, unlike those of OpenMP.
bool is_runtime(const std::string& library) {
  constexpr std::array kNames{"libpmix.", "libopen-pal.", "libopen-rte.", "libmpi.",    "libmpich.",
                              "mca_",     "libucs.",      "libfabric.",   "libopenblas"};
  return std::ranges::any_of(kNames, [&](const char* name) { return library.starts_with(name); });
}

// The name is empty for the program itself.
std::optional<std::string> file_with_code_at(uintptr_t address) {
  struct Search {
    uintptr_t address;
    std::optional<std::string> file;
  } search{address, std::nullopt};
  const auto look = [](dl_phdr_info* object, size_t /*size*/, void* data) {
    Search& wanted = *static_cast<Search*>(data);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const bool is_code = segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0;
      if (is_code && wanted.address - object->dlpi_addr - segment.p_vaddr < segment.p_memsz)
        wanted.file = std::filesystem::path(object->dlpi_name).filename();
    }
    return wanted.file ? 1 : 0;
  };
  dl_iterate_phdr(look, &search);
  return search.file;
}

// No call gives a thread's start routine. glibc keeps it in the thread's descriptor, a little after the list
// whose address the kernel knows. Any other layout only makes this false.
bool is_started_by_a_runtime(pid_t thread) {
  void* list = nullptr;
  size_t size = 0;
  if (thread == getpid() || syscall(SYS_get_robust_list, thread, &list, &size) != 0) return false;
  std::array<uintptr_t, 128> words{};
  std::ifstream memory;
  memory.rdbuf()->pubsetbuf(nullptr, 0);
  memory.open("/proc/self/mem", std::ios::binary);
  memory.seekg(reinterpret_cast<std::streamoff>(list));
  memory.read(reinterpret_cast<char*>(words.data()), sizeof(words));
  for (const uintptr_t word : words) {
    const std::optional<std::string> file = file_with_code_at(word);
    if (file && !file->starts_with("libc.")) return is_runtime(*file);
  }
  return false;
}

bool is_library_s(const std::filesystem::path& thread) {
  constexpr std::array kNames{"tidepool-net", "tidepool-put", "tidepool-exit",
                              "tp-control",   "tp-bulk",      "tp-lookup"};
  std::string name;
  std::ifstream(thread / "comm") >> name;
  return std::ranges::find(kNames, name) != kNames.end();
}

bool is_asleep(const std::filesystem::path& thread) {
  int64_t call = -1;
  std::string skipped;
  std::string timeout;
  std::ifstream(thread / "syscall") >> call >> skipped >> skipped >> skipped >> timeout;
  return call == SYS_futex && timeout == "0x0";
}

template <class Wanted>
std::optional<std::vector<pid_t>> find_threads(Wanted is_wanted) {
  std::vector<pid_t> found;
  std::error_code error;
  std::filesystem::directory_iterator thread("/proc/self/task", error);
  for (; !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    const pid_t id = std::stoi(thread->path().filename());
    if (is_wanted(thread->path(), id)) found.push_back(id);
  }
  return error ? std::nullopt : std::optional(std::move(found));
}

}  // namespace

std::optional<std::vector<pid_t>> active_threads() {
  return find_threads([](const std::filesystem::path& thread, pid_t id) {
    return !is_library_s(thread) && !is_asleep(thread) && !is_started_by_a_runtime(id);
  });
}

// A listing can miss a thread that starts meanwhile. The kernel's count cannot, and includes the ended main
// one.
std::optional<bool> is_left_to_library() {
  constexpr size_t kThreads = 17;
  const auto is_ours = [](const std::filesystem::path& thread, pid_t /*id*/) { return is_library_s(thread); };
  const std::optional<std::vector<pid_t>> ours = find_threads(is_ours);
  const std::vector<std::string> fields = stat_fields("/proc/self/");
  if (std::error_code ignored; !std::filesystem::exists("/proc/self/stat", ignored)) return std::nullopt;
  return ours && fields.size() > kThreads && fields[0] == "Z" &&
         fields[kThreads] == std::to_string(ours->size() + 1) && find_threads(is_ours) == ours;
}

}  // namespace tp
