#include "common/store/forwarding_store.hpp"

namespace tp {

Result<> ForwardingStore::put(const std::string& key, const Buffers& contents) {
  return target().and_then([&](Store* store) { return store->put(key, contents); });
}

Result<> ForwardingStore::put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) {
  if (free_bytes == 0) return put(key, contents);
  return target().and_then([&](Store* store) { return store->put_leaving(key, contents, free_bytes); });
}

Result<> ForwardingStore::send_ahead(const std::string& key, const Buffers& start,
                                     std::unique_ptr<Upload>& upload) {
  return target().and_then([&](Store* store) { return store->send_ahead(key, start, upload); });
}

std::optional<StoreSpace> ForwardingStore::space() {
  return target().map(&Store::space).value_or(std::nullopt);
}

Result<bool> ForwardingStore::create(const std::string& key, const Buffers& contents) {
  return target().and_then([&](Store* store) { return store->create(key, contents); });
}

Result<bool> ForwardingStore::create_agreed(const std::string& key, const Buffers& contents) {
  return target().and_then([&](Store* store) { return store->create_agreed(key, contents); });
}

void ForwardingStore::expect_create(const std::string& key) {
  if (const Result<Store*> store = target()) (*store)->expect_create(key);
}

Result<std::optional<Buffer>> ForwardingStore::agree(const std::string& key, const Buffer& mine) {
  return target().and_then([&](Store* store) { return store->agree(key, mine); });
}

Result<> ForwardingStore::end_agreement(const std::string& key) {
  return target().and_then([&](Store* store) { return store->end_agreement(key); });
}

bool ForwardingStore::agrees_first() { return target().map(&Store::agrees_first).value_or(false); }

Result<Buffer> ForwardingStore::read(const std::string& key, uint64_t offset, uint64_t size) {
  return target().and_then([&](Store* store) { return store->read(key, offset, size); });
}

Result<std::vector<StoreEntry>> ForwardingStore::list(const std::string& folder) {
  return target().and_then([&](Store* store) { return store->list(folder); });
}

Result<> ForwardingStore::remove(const std::string& key) {
  return target().and_then([&](Store* store) { return store->remove(key); });
}

Result<> ForwardingStore::sync(const std::string& folder) {
  return target().and_then([&](Store* store) { return store->sync(folder); });
}

Result<bool> ForwardingStore::confirm(const std::string& key) {
  return target().and_then([&](Store* store) { return store->confirm(key); });
}

Result<> ForwardingStore::check_copy(const RunId& run) {
  return target().and_then([&](Store* store) { return store->check_copy(run); });
}

Result<Shards*> ForwardingStore::shards() { return target().and_then(&Store::shards); }

std::vector<Store*> ForwardingStore::parts() {
  const Result<Store*> store = target();
  return store ? (*store)->parts() : Store::parts();
}

Result<StoreRoot*> ForwardingStore::root() { return target().and_then(&Store::root); }

Result<std::optional<int64_t>> ForwardingStore::server_unix_ms() {
  return target().and_then(&Store::server_unix_ms);
}

Result<std::optional<int64_t>> ForwardingStore::marker_unix_ms() {
  return target().and_then(&Store::marker_unix_ms);
}

size_t ForwardingStore::calls_at_once() const { return target().map(&Store::calls_at_once).value_or(1); }

}  // namespace tp
