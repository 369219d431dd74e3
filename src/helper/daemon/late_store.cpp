#include "helper/daemon/late_store.hpp"

#include <spdlog/spdlog.h>

#include "common/store/marks.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/services.hpp"
#include "helper/setup/store_counter.hpp"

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
    if (is_final) {
      Store* opened = *outcome_ ? (*outcome_)->get() : nullptr;
      lock.unlock();
      if (opened != nullptr) keep_counting(stop, *opened);
      return;
    }
    changed_.wait_for(lock, stop, pause, [] { return false; });
  }
}

// The count also rises in an idle pool, so that no rule for old files takes it.
void LateStore::keep_counting(const std::stop_token& stop, Store& store) {
  constexpr Duration kCountingPeriod = 10s;
  constexpr Duration kRetryPeriod = 2s;
  constexpr int kMostIdlePeriods = 360;
  for (int idle = kMostIdlePeriods; !stop.stop_requested();) {
    const Result<bool> is_current = has_count(folder_, pool_, store);
    if (is_current) {
      const std::scoped_lock lock(mutex_);
      if (!*is_current && !lapse_) spdlog::error("{}", older_copy_error(folder_).message);
      lapse_ = *is_current ? std::nullopt : std::optional(older_copy_error(folder_));
    }
    if (++idle > kMostIdlePeriods && is_current == true && advance_count(folder_, pool_, store, identity_))
      idle = 0;
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, lapse_ ? kRetryPeriod : kCountingPeriod, [this] { return is_tied_anew_; });
    const bool has_written = has_written_.exchange(false);
    if (std::exchange(is_tied_anew_, false) || has_written) idle = kMostIdlePeriods;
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

Result<> LateStore::remember() {
  const bool is_anew = !serves_a_store(folder_);
  return target()
      .and_then([this](Store* /*opened*/) { return remember_store(folder_, pool_.store, identity_); })
      .map([&] {
        const std::scoped_lock lock(mutex_);
        is_tied_anew_ = is_anew;
        changed_.notify_all();
      });
}

Result<std::unique_ptr<Store>> LateStore::open_to_read() const {
  return open_store(pool_.store, StoreAge::kMustExist).and_then([&](std::unique_ptr<Store> store) {
    return check_folders_store(folder_, pool_.store, *store)
        .and_then([&] { return check_count(folder_, pool_, *store); })
        .map([&] { return std::move(store); });
  });
}

Result<Buffer> LateStore::read(const std::string& key, uint64_t offset, uint64_t size) {
  if (const Result<Store*> checked = target()) return (*checked)->read(key, offset, size);
  return open_to_read().and_then([&](const auto& store) { return store->read(key, offset, size); });
}

Result<std::vector<StoreEntry>> LateStore::list(const std::string& folder) {
  if (const Result<Store*> checked = target()) return (*checked)->list(folder);
  return open_to_read().and_then([&](const auto& store) { return store->list(folder); });
}

Result<> LateStore::put(const std::string& key, const Buffers& contents) {
  has_written_ = true;
  return ForwardingStore::put(key, contents);
}

Result<> LateStore::put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) {
  has_written_ = true;
  return ForwardingStore::put_leaving(key, contents, free_bytes);
}

Result<bool> LateStore::create_agreed(const std::string& key, const Buffers& contents) {
  has_written_ = true;
  return ForwardingStore::create_agreed(key, contents);
}

Result<Store*> LateStore::target() const {
  const std::scoped_lock lock(mutex_);
  if (!outcome_) return fail(Code::kUnavailable, "the store has not answered since this helper started");
  if (!*outcome_) return fail(Code::kUnavailable, "{}", outcome_->error().message);
  if (lapse_) return fail(*lapse_);
  return (*outcome_)->get();
}

}  // namespace tp
