// A helper's store, which may be down when the helper starts. Until it has been opened and checked, every
// call fails as in an outage.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/env/loop.hpp"
#include "common/pool/pool_file.hpp"
#include "common/store/forwarding_store.hpp"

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
  // Ties the helper's folder to this store, which must have been opened.
  [[nodiscard]] Result<> remember() const;
  // This one call also works in a store that takes no write, and so cannot be checked.
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;

 private:
  void keep_trying(const std::stop_token& stop);
  [[nodiscard]] Result<Store*> target() const override;

  const PoolFile pool_;
  const std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Result<std::unique_ptr<Store>>> outcome_;  // Of the last try.
  std::optional<TokenIds> revoked_;
  std::string identity_;
  std::jthread opener_;
};

}  // namespace tp
