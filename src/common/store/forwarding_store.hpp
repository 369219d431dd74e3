// A store that stands in front of another, which may be out of reach.
#pragma once

#include "common/store/store.hpp"

namespace tp {

class ForwardingStore : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override;
  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override;
  Result<> send_ahead(const std::string& key, const Buffers& start, std::unique_ptr<Upload>& upload) final;
  std::optional<StoreSpace> space() final;
  Result<bool> create(const std::string& key, const Buffers& contents) override;
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override;
  void expect_create(const std::string& key) final;
  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override;
  Result<> end_agreement(const std::string& key) final;
  bool agrees_first() final;
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override;
  Result<std::vector<StoreEntry>> list(const std::string& folder) override;
  Result<> remove(const std::string& key) override;
  Result<> sync(const std::string& folder) override;
  Result<bool> confirm(const std::string& key) override;
  Result<> check_copy(const RunId& run) override;
  Result<Shards*> shards() final;
  std::vector<Store*> parts() override;
  Result<StoreRoot*> root() override;
  Result<std::optional<int64_t>> server_unix_ms() final;
  Result<std::optional<int64_t>> marker_unix_ms() final;
  [[nodiscard]] size_t calls_at_once() const final;

 private:
  // Where a call goes now, or else the error that it gets.
  [[nodiscard]] virtual Result<Store*> target() const = 0;
};

}  // namespace tp
