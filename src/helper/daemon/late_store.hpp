// A helper's store, which may be down when the helper starts. Until it has been opened and checked, every
// call fails as in an outage. It also does while the store is an older copy, by the count that this keeps.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/env/loop.hpp"
#include "common/pool/pool_file.hpp"
#include "common/store/forwarding_store.hpp"
#include "helper/setup/shard_counts.hpp"
#include "helper/setup/store_counter.hpp"

namespace tp {

class LateStore final : public ForwardingStore {
 public:
  // Keeps trying in a thread of its own.
  LateStore(PoolFile pool, std::filesystem::path folder);

  // Returns once the first try has ended, or after `patience`.
  void await_first_try(Duration patience);
  // Set once the store has turned out to be unfit. It then stays down.
  [[nodiscard]] std::optional<Error> refusal() const;
  // The tokens that it had as revoked when it was opened. Nothing until then.
  [[nodiscard]] std::optional<TokenIds> revoked() const;
  // After a boot, until no twin of its folder has answered: see twins.hpp.
  [[nodiscard]] bool may_be_a_clone() const { return may_be_a_clone_; }
  // The store works, and it only waits for that answer.
  [[nodiscard]] bool awaits_a_twin() const { return awaits_a_twin_; }
  // Ties the helper's folder to this store, which must have been opened.
  [[nodiscard]] Result<> remember();
  // From then on it looks for a copy of its folder, and restarts the process if one has taken its place.
  void note_has_joined();
  // Others may write, so the count must rise although this helper has not.
  void note_pool_is_in_use() { is_to_rise_ = true; }
  // The oldest helper also raises the counts of the shards.
  void note_is_oldest(bool is_oldest);
  // True once for each take-over that it finds in the store.
  [[nodiscard]] bool take_news_of_take_over() { return is_taken_over_.exchange(false); }
  // These two calls also work in a store that takes no write, and so cannot be checked.
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;
  Result<std::vector<StoreEntry>> list(const std::string& folder) override;
  Result<> put(const std::string& key, const Buffers& contents) override;
  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override;
  Result<bool> create(const std::string& key, const Buffers& contents) override;
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override;
  Result<bool> confirm(const std::string& key) override;

 private:
  void keep_trying(const std::stop_token& stop);
  [[nodiscard]] Result<std::unique_ptr<Store>> open_to_read() const;
  Result<> await_silence_of_twins(const std::stop_token& stop, Store& store);
  Result<> begin_counting_shards(Store& store);
  void keep_counting(const std::stop_token& stop, Store& store);
  void look_for_a_copy(Store& store);
  Result<> judge(Store& store);
  Result<> look_at_count(Store& store);
  template <class Write>
  std::invoke_result_t<Write> between_looks(const std::string& key, const Write& write);
  [[nodiscard]] Result<Store*> target() const override;

  const PoolFile pool_;
  const std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Result<std::unique_ptr<Store>>> outcome_;  // Of the last try.
  std::optional<TokenIds> revoked_;
  std::string identity_;
  std::optional<Error> lapse_;      // Since it was opened.
  std::optional<CountFile> count_;  // The last that this process has written.
  std::mutex counting_;             // Held while the count is judged or raised.
  bool has_joined_ = false;
  bool is_due_ = false;                  // The next look at the count.
  std::atomic<bool> is_to_rise_ = true;  // At the next look.
  std::atomic<bool> is_oldest_ = false;
  std::atomic<bool> is_taken_over_ = false;
  std::atomic<bool> may_be_a_clone_;
  std::atomic<bool> awaits_a_twin_ = false;
  std::optional<ShardCounts> shard_counts_;  // If the store has shards. Only the opener's thread sets it.
  std::jthread opener_;
};

}  // namespace tp
