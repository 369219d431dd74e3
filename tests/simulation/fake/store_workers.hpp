// One process's worker threads and its way to the store, with no threads.
//
// Work on a thread makes several blocking calls, and other helpers act between them. So the work is run again
// after each call: the calls that it made before get their recorded answers, the first new one starts and
// fails for now, and only the run that starts no call counts.
#pragma once

#include <any>

#include "common/env/workers.hpp"
#include "fake/files.hpp"
#include "fake/process.hpp"

namespace tp::sim {

class StoreWorkers final : public Workers, public Store, private Shards {
 public:
  StoreWorkers(Files& files, Process& process)
      : files_(files), process_(process), random_(process.scheduler.random) {}

  void run(Lane lane, std::function<void()> work, std::function<void()> done) override;

  Result<> put(const std::string& key, const Buffers& contents) override;
  Result<bool> create(const std::string& key, const Buffers& contents) override;
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;
  Result<std::vector<StoreEntry>> list(const std::string& folder) override;
  Result<> remove(const std::string& key) override;
  Result<> sync(const std::string& folder) override;
  Result<bool> confirm(const std::string& key) override;
  Result<Shards*> shards() override { return files_.shards.empty() ? nullptr : static_cast<Shards*>(this); }

 private:
  using Parts = std::vector<ShardId>;  // That a call asks.

  [[nodiscard]] std::vector<ShardInfo> known() const override;
  Result<> refresh() override;
  [[nodiscard]] ShardId home_of(const std::string& key) const override { return files_.home_of(key); }
  Result<ShardProbe> probe(ShardId shard) override;
  Result<std::vector<StoreEntry>> list_on(ShardId shard, const std::string& folder) override;
  Result<> sync_on(ShardId shard, const std::string& folder) override;

  [[nodiscard]] Parts parts_with(const std::string& folder) const;
  [[nodiscard]] ShardId asked_for(ShardId shard) const;
  [[nodiscard]] bool is_forgotten(ShardId shard) const;
  [[nodiscard]] Result<std::vector<StoreEntry>> list_now(const Parts& parts, const std::string& folder) const;

  struct Job {
    std::function<void()> work;
    std::function<void()> done;
    std::shared_ptr<std::set<std::string>> written;
    Duration began;
    std::vector<std::any> answers;
    size_t calls = 0;              // In this run of the work.
    std::vector<ShardInfo> table;  // As it was when the work began, so that each run makes the same calls.
  };
  using JobRef = std::shared_ptr<Job>;
  template <class T>
  using Answer = std::function<void(Result<T>)>;

  void resume(const JobRef& job);
  template <class T, class Start>
  Result<T> call(Start start);
  template <class T, class Effect>
  Result<T> call_once(const Parts& parts, Effect effect);
  template <class T>
  void next_stage(const Parts& parts, const Answer<T>& answer, std::function<void()> stage);
  Result<bool> write(const std::string& key, const Buffers& contents, bool replace);

  Files& files_;
  Process& process_;
  Random& random_;
  JobRef running_;
  std::vector<ShardState> states_;  // As this process has last read the table.
};

}  // namespace tp::sim
