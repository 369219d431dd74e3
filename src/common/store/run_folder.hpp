// The store as one run sees it. A user may move or delete a run's folder at any time, and another run may
// then take its name. From then on each call on a key in that folder fails with removed_error(), and changes
// nothing of the other run, however long it was paused or its request delayed:
//
// - The keys have the run's uid, so no other run has them.
// - In a folder store, the look at the declaration and the act go through one open folder. So an act follows
//   a renamed folder and never makes one anew, and runs of earlier releases cannot reach each other either.
//
// Other keys pass through. It is cheap to make, and thread-safe.
#pragma once

#include <atomic>

#include "common/format/run_id.hpp"
#include "common/store/forwarding_store.hpp"

namespace tp {

class RunFolder final : public ForwardingStore {
 public:
  RunFolder(Store& store, RunId run);

  [[nodiscard]] const RunId& run() const { return run_; }
  [[nodiscard]] Store& whole_store() const { return store_; }
  // Fails as any other call would now.
  Result<> check();

  // A write succeeds only if the run was in the store both before and after it.
  Result<> put(const std::string& key, const Buffers& contents) override;
  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override;
  Result<bool> create(const std::string& key, const Buffers& contents) override;
  // The same, for a write of `key` that the caller makes in whole_store(), on this thread.
  Result<> write(const std::string& key, const std::function<Result<>()>& act);

  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override;
  // It stays one request, so the caller must look afterwards: see withdraw_if_removed().
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override;

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;
  Result<std::vector<StoreEntry>> list(const std::string& folder) override;
  Result<> remove(const std::string& key) override;
  Result<> sync(const std::string& folder) override;

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }

  [[nodiscard]] bool guards(const std::string& key) const;
  template <class Call>
  std::invoke_result_t<Call, bool> holding(const Call& call);
  template <class Act>
  std::invoke_result_t<Act> change(const std::string& key, const Act& act);
  template <class Look, class IsOwn>
  std::invoke_result_t<Look> look(const std::string& key, const Look& call, const IsOwn& is_own);

  Store& store_;
  const RunId run_;
  const std::string folder_;
  std::atomic<uint64_t> declaration_ = 0;  // The fingerprint of the one that was last found to be the run's.
};

// Makes `work(folder, args...)` a piece of work on the whole store, as Node::in_store() takes it.
template <class Work>
auto in_folder_of(RunId run, Work work) {
  return [run = std::move(run), work = std::move(work)](Store& store, const auto&... args) {
    RunFolder folder(store, run);
    return std::invoke(work, folder, args...);
  };
}

}  // namespace tp
