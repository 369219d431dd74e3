// One rank's blocking, thread-safe way into a pool. <tidepool/tidepool.h> states what each call promises.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>

#include "writer/backlog.hpp"
#include "writer/connection.hpp"
#include "writer/slabs.hpp"

namespace tp {

struct WriterOptions {
  Encode encode = Encode::kAuto;
  std::optional<Sharing> sharing = Sharing{{}, uplink_beside_library()};
  size_t buffer_bytes = size_t{256} << 20;
  Duration open_timeout = 30s;
};

class Writer {
 public:
  // Lives as long as its Writer.
  struct Run {
    Run(Declaration declared, Session::RunHandle opened) : declaration(std::move(declared)), handle(opened) {}
    const Declaration declaration;
    const Session::RunHandle handle;
    Backlog backlog{declaration};  // Guarded by the Writer's mutex.
  };

  Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options);
  ~Writer() { stop(); }

  Result<Run*> open(Declaration declaration);
  Result<SendReport> send(Run& run, const UserBlock& block);
  Result<> put(Run& run, const UserBlock& block, Duration timeout);
  Result<> flush(Run& run, Duration timeout);

  // kTimeout unless, in every run, each put is saved or has failed for good by then.
  Result<> wait(Duration timeout);
  // Flushes every run, and names all that was not saved.
  Result<> flush_all(Duration timeout);
  // The same, and then refuses all further work.
  Result<> close(Duration timeout);

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Copy {
    Run* run = nullptr;
    Backlog::Ticket ticket = 0;
    Placement placement;
    Slab slab;
  };

  Result<OutgoingBlock> prepare(const Run& run, const Placement& placement, Slab slab);
  Result<> reserve(Run& run, size_t bytes, Duration timeout);
  void prepare_copies();
  void advance(Run& run, Lock lock);
  void stop();

  // These require the mutex.
  [[nodiscard]] size_t held_bytes() const;
  [[nodiscard]] std::string describe_unsaved() const;
  Result<> take_losses();

  const WriterOptions options_;
  SlabCache slabs_;

  std::mutex mutex_;
  std::condition_variable progress_;
  std::condition_variable copied_;
  std::list<Run> runs_;
  std::list<size_t> waiting_for_room_;  // First come, first served.
  size_t copying_bytes_ = 0;
  std::deque<Copy> copies_;
  bool closed_ = false;

  Connection connection_;
  std::once_flag stopped_;
  std::thread preparer_;
};

}  // namespace tp
