#include "helper/daemon/late_store.hpp"

#include <spdlog/spdlog.h>

#include "common/store/marks.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/services.hpp"

namespace tp {

LateStore::LateStore(PoolFile pool, std::filesystem::path folder)
    : pool_(std::move(pool)),
      folder_(std::move(folder)),
      opener_([this](const std::stop_token& stop) { keep_trying(stop); }) {}

void LateStore::keep_trying(const std::stop_token& stop) {
  std::string last_error;
  for (Duration pause = 250ms; !stop.stop_requested(); pause = std::min<Duration>(2 * pause, 2s)) {
    Result<std::unique_ptr<Store>> store = open_checked_store(pool_, folder_);
    const Result<std::string> identity = store ? identify_store(**store) : std::string();
    if (!identity) store = fail(identity.error());
    const Result<TokenIds> revoked = store ? read_marks(**store, kRevokedTokens) : TokenIds();
    if (!revoked) store = fail(Code::kUnavailable, "{}", revoked.error().message);
    const bool is_final = store || store.error().permanent();
    if (!is_final && std::exchange(last_error, store.error().message) != store.error().message)
      spdlog::warn("{}; trying again", last_error);
    std::unique_lock lock(mutex_);
    if (store) revoked_ = *revoked;
    if (store) identity_ = *identity;
    outcome_ = std::move(store);
    changed_.notify_all();
    if (is_final) return;
    changed_.wait_for(lock, stop, pause, [] { return false; });
  }
}

void LateStore::await_first_try(Duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [this] { return outcome_.has_value(); });
}

std::optional<Error> LateStore::refusal() const {
  const std::scoped_lock lock(mutex_);
  if (!outcome_ || *outcome_ || !outcome_->error().permanent()) return std::nullopt;
  return outcome_->error();
}

std::optional<TokenIds> LateStore::revoked() const {
  const std::scoped_lock lock(mutex_);
  return revoked_;
}

Result<> LateStore::remember() const {
  return target().and_then(
      [this](Store* /*opened*/) { return remember_store(folder_, pool_.store, identity_); });
}

Result<Buffer> LateStore::read(const std::string& key, uint64_t offset, uint64_t size) {
  if (const Result<Store*> checked = target()) return (*checked)->read(key, offset, size);
  return open_store(pool_.store, StoreAge::kMustExist).and_then([&](const std::unique_ptr<Store>& store) {
    return check_folders_store(folder_, pool_.store, *store).and_then([&] {
      return store->read(key, offset, size);
    });
  });
}

Result<Store*> LateStore::target() const {
  const std::scoped_lock lock(mutex_);
  if (!outcome_) return fail(Code::kUnavailable, "the store has not answered since this helper started");
  if (!*outcome_) return fail(Code::kUnavailable, "{}", outcome_->error().message);
  return (*outcome_)->get();
}

}  // namespace tp
