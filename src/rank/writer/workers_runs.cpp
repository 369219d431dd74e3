#include "rank/writer/workers_runs.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "common/base/digest.hpp"

namespace tp {
namespace {

// It lies in shared memory, which starts as zeros. It has no lock, since a worker may be killed at any time.
struct Board {
  struct Entry {
    std::atomic<uint64_t> hash;  // Claims it.
    size_t offset;
    std::atomic<size_t> size;  // Set last.
  };
  pid_t rank;
  std::atomic<size_t> used;
  std::array<Entry, 128> entries;
  std::array<char, size_t{8} << 20> bytes;
};

Board* board = nullptr;

}  // namespace

void expect_workers() {
  void* const memory =
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return;
  board = static_cast<Board*>(memory);
  board->rank = getpid();
}

void tell_rank_of(const WorkersRun& run) {
  if (board == nullptr || board->rank == getpid()) return;
  const std::string bytes = serialize(run);
  const uint64_t hash = checksum(bytes_of(bytes)) | 1U;
  for (Board::Entry& entry : board->entries) {
    if (uint64_t known = 0; !entry.hash.compare_exchange_strong(known, hash)) {
      if (known == hash) return;
      continue;
    }
    entry.offset = board->used.fetch_add(bytes.size());
    if (entry.offset + bytes.size() <= board->bytes.size())
      entry.size = bytes.copy(&board->bytes[entry.offset], bytes.size());
    return;
  }
}

bool has_workers_runs() { return board != nullptr && board->rank == getpid() && board->used > 0; }

std::vector<WorkersRun> workers_runs() {
  std::vector<WorkersRun> runs;
  if (!has_workers_runs()) return runs;
  for (const Board::Entry& entry : board->entries) {
    if (entry.size == 0) continue;
    const std::string_view bytes(&board->bytes[entry.offset], entry.size);
    if (Result<WorkersRun> run = deserialize<WorkersRun>(bytes_of(bytes))) runs.push_back(std::move(*run));
  }
  return runs;
}

}  // namespace tp
