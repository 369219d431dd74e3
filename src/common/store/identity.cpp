#include "common/store/identity.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <mutex>

#include "common/base/digest.hpp"
#include "common/store/forwarding_store.hpp"
#include "common/store/keys.hpp"
#include "common/store/manifest_marks.hpp"
#include "common/store/marker.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

struct IdFile {
  const char* key;
  std::string id;  // Empty if that file is yet to be made.
};

Result<IdFile> find_id_file(Store& part) {
  for (const char* key : {kStoreMarker, kLateStoreId}) {
    const Result<Buffer> found = part.read_all(key);
    if (!found && found.error().code != Code::kNotFound) return fail(found.error());
    if (!found) return IdFile{key, ""};
    if (!found->text().empty()) return IdFile{key, std::string(found->text().substr(0, kMostStoreIdBytes))};
  }
  return fail(Code::kUnavailable, "the store's file {} is empty; restore or delete it", kLateStoreId);
}

// Whether an answer about this key can let a record or a vote go.
bool has_saved_data(std::string_view key) {
  if (key.ends_with(kManifestMarkSuffix)) return false;
  if (key.starts_with(".ledgers/")) return !key.ends_with(".declaration");
  return std::ranges::any_of(
      std::array{"/steps/", "/manifests/", "/ledgers/", "/epochs/"},
      [key](const char* folder) { return key.find(folder) != std::string_view::npos; });
}

// The id is read after each answer that could let a copy go and has no witness: a listing of saved data, or
// that such a file or a declaration is absent. Other calls do not wait for a look, but have one beside them
// if the last is old.
class SameBucket final : public ForwardingStore {
 public:
  explicit SameBucket(std::unique_ptr<Store> bucket) : bucket_(std::move(bucket)) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return write(key, contents, [&] { return bucket_->put(key, contents); });
  }
  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override {
    return write(key, contents, [&] { return bucket_->put_leaving(key, contents, free_bytes); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return write(key, contents, [&] { return bucket_->create(key, contents); });
  }
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    return write(key, contents, [&] { return bucket_->create_agreed(key, contents); });
  }
  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override {
    return with_looks(key, [&] { return bucket_->agree(key, mine); });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return with_looks(folder + '/', [&] { return bucket_->list(folder); });
  }
  Result<> remove(const std::string& key) override {
    return (is_in_doubt() ? look() : Result<>()).and_then([&] { return bucket_->remove(key); });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    Result<Buffer> found = beside_a_look([&] { return bucket_->read(key, offset, size); });
    const bool is_absent = !found && found.error().code == Code::kNotFound;
    if (!is_absent || !(has_saved_data(key) || key.ends_with("/declaration"))) return found;
    return look().and_then([&] { return std::move(found); });
  }

 private:
  [[nodiscard]] Result<Store*> target() const override { return bucket_.get(); }

  template <class Call>
  std::invoke_result_t<Call> beside_a_look(const Call& call) {
    if (has_failed_) return look().and_then(call);
    if (!is_in_doubt()) return call();
    std::future<Result<>> looking = std::async(kOnAThreadIfAny, [this] { return look(); });
    auto answer = call();
    return looking.get().and_then([&] { return std::move(answer); });
  }

  // In a busy store, the look after one call serves as that before the next.
  template <class Call>
  std::invoke_result_t<Call> with_looks(const std::string& key, const Call& call) {
    if (!has_saved_data(key)) return beside_a_look(call);
    auto answer = (is_in_doubt() ? look() : Result<>()).and_then(call);
    if (const Result<> after = answer ? look() : Result<>(); !after) return fail(after.error());
    return answer;
  }

  // The bucket itself shows that such a file is on the store's volume: see s3_witness.hpp.
  template <class Call>
  std::invoke_result_t<Call> write(const std::string& key, const Buffers& contents, const Call& call) {
    if (!has_saved_data(key) || total_size(contents) == 0) return with_looks(key, call);
    return (is_in_doubt() ? look() : Result<>()).and_then(call);
  }

  bool is_in_doubt() {
    const std::scoped_lock lock(mutex_);
    return std::chrono::steady_clock::now() >= trusted_until_;
  }

  Result<> look() {
    const Result<IdFile> found = find_id_file(*bucket_);
    const std::scoped_lock lock(mutex_);
    trusted_until_ = {};
    has_failed_ = true;
    if (!found) return fail(found.error());
    if (!is_store_ && found->id.empty() && found->key == std::string_view(kStoreMarker)) {
      const Result<bool> shows = shows_a_store(*bucket_);
      if (!shows) return fail(shows.error());
      if (!*shows) {
        return fail(Code::kUnavailable,
                    "cannot reach the store: the bucket has neither a simulation nor the file {}; is its "
                    "server's volume mounted?",
                    kStoreMarker);
      }
    }
    is_store_ = true;
    if (id_.empty()) id_ = found->id;
    if (id_ != found->id) {
      return fail(Code::kUnavailable, "cannot reach the store: {}; is its server's volume mounted?",
                  found->id.empty() ? fmt::format("the bucket has lost its marker ({})", kMarkerAdvice)
                                    : "another store has taken its place");
    }
    has_failed_ = false;
    if (!id_.empty()) trusted_until_ = std::chrono::steady_clock::now() + std::chrono::seconds(1);
    return {};
  }

  const std::unique_ptr<Store> bucket_;
  std::mutex mutex_;
  std::string id_;
  bool is_store_ = false;
  std::atomic<bool> has_failed_ = false;  // The last look.
  std::chrono::steady_clock::time_point trusted_until_;
};

}  // namespace

std::string draw_store_id() { return random_name() + '\n'; }

Result<std::string> read_store_id(Store& part) {
  return find_id_file(part).map([](const IdFile& file) { return file.id; });
}

Result<uint64_t> hash_store_id(Store& store) {
  return read_store_id(*store.parts().front()).map([](const std::string& id) {
    return checksum(bytes_of(id));
  });
}

Result<std::string> settle_store_id(Store& part) {
  return find_id_file(part).and_then([&](const IdFile& file) -> Result<std::string> {
    if (!file.id.empty()) return file.id;
    Result<std::string> id =
        part.create(file.key, {Buffer(draw_store_id())}).and_then([&](bool) { return read_store_id(part); });
    if (id && id->empty()) return fail(Code::kUnavailable, "the store's file {} has vanished", file.key);
    return id;
  });
}

std::unique_ptr<Store> keeping_identity(std::unique_ptr<Store> bucket) {
  return std::make_unique<SameBucket>(std::move(bucket));
}

}  // namespace tp
