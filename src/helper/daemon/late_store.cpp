#include "helper/daemon/late_store.hpp"

#include <spdlog/spdlog.h>

#include "common/store/manifest_marks.hpp"
#include "common/store/marks.hpp"
#include "helper/daemon/restart.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/services.hpp"
#include "helper/setup/twins.hpp"

namespace tp {
namespace {

constexpr Duration kCountingPeriod = 10s;

bool is_file_of_a_step(std::string_view key) { return key.find("/steps/") != std::string_view::npos; }

bool lets_blocks_or_votes_go(std::string_view key) {
  const bool is_manifest =
      key.find("/manifests/") != std::string_view::npos && !key.ends_with(kManifestMarkSuffix);
  return is_manifest || is_file_of_a_step(key) || key.ends_with(".snapshot");
}

}  // namespace

LateStore::LateStore(PoolFile pool, std::filesystem::path folder)
    : pool_(std::move(pool)),
      folder_(std::move(folder)),
      may_be_a_clone_(may_have_a_twin(folder_) != false),
      opener_([this](const std::stop_token& stop) { keep_trying(stop); }) {}

void LateStore::keep_trying(const std::stop_token& stop) {
  std::string last_error;
  for (Duration pause = 250ms; !stop.stop_requested(); pause = std::min<Duration>(2 * pause, 2s)) {
    Result<std::unique_ptr<Store>> store = open_checked_store(pool_, folder_);
    const Result<std::string> identity = store ? identify_store(**store) : std::string();
    if (!identity) store = fail(identity.error());
    if (const Result<> alone = store ? await_silence_of_twins(stop, **store) : Result<>(); !alone)
      store = fail(Code::kUnavailable, "{}", alone.error().message);
    awaits_a_twin_ = false;
    if (store) may_be_a_clone_ = false;
    const Result<TokenIds> revoked = store ? read_marks(**store, kRevokedTokens) : TokenIds();
    if (!revoked) store = fail(Code::kUnavailable, "{}", revoked.error().message);
    if (const Result<> begun = store ? begin_counting_shards(**store) : Result<>(); !begun)
      store = fail(Code::kUnavailable, "{}", begun.error().message);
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

// A twin looks once in each period. If the store fails meanwhile, it may not have seen the question.
Result<> LateStore::await_silence_of_twins(const std::stop_token& stop, Store& store) {
  constexpr Duration kPatience = 2 * kCountingPeriod;
  const Result<bool> may_have = may_have_a_twin(folder_);
  if (may_have != true) return may_have.map([](bool /*it_has_none*/) {});
  if (Result<> asked = ask_for_a_twin(folder_, store); !asked) return asked;
  awaits_a_twin_ = true;
  const Error waiting{
      Code::kUnavailable,
      fmt::format("its machine has restarted, so it waits {:g} s for a sign that it is a clone",
                  to_seconds(kPatience))};
  spdlog::info("not using the store yet: {}", waiting.message);
  const auto end = std::chrono::steady_clock::now() + kPatience;
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    outcome_ = fail(waiting);
    changed_.notify_all();
    changed_.wait_for(lock, stop, 1s, [] { return false; });
    lock.unlock();
    is_last = std::chrono::steady_clock::now() >= end;
    const Result<bool> is_a_twin =
        stop.stop_requested() ? fail(waiting) : has_a_twin_answered(folder_, store);
    if (!is_a_twin) return fail(is_a_twin.error());
    if (*is_a_twin)
      return give_up_place(folder_).map(
          [] { restart_process("another helper runs on a twin of its folder"); });
  }
  return take_the_place_of_any_twin(folder_, store);
}

Result<> LateStore::begin_counting_shards(Store& store) {
  auto* const shards = dynamic_cast<ShardSet*>(store.shards().value_or(nullptr));
  return shards != nullptr ? shard_counts_.emplace(folder_, pool_, *shards).learn() : Result<>();
}

// The count also rises in an idle pool, so that no rule for old files takes it.
void LateStore::keep_counting(const std::stop_token& stop, Store& store) {
  constexpr Duration kRetryPeriod = 2s;
  constexpr int kMostIdlePeriods = 360;
  const auto on_raised = [this](CountFile file) {
    const std::scoped_lock lock(mutex_);
    if (file.follows_a_take_over) is_taken_over_ = true;
    count_ = std::move(file);
  };
  for (int idle = 0; !stop.stop_requested(); ++idle) {
    std::unique_lock counting(counting_);
    const bool is_current = judge(store).has_value();
    const bool rises = is_current && (is_to_rise_.exchange(false) || idle >= kMostIdlePeriods);
    if (rises && !advance_count(folder_, pool_, store, identity_, on_raised)) is_to_rise_ = true;
    if (rises) idle = 0;
    counting.unlock();
    look_for_a_copy(store);
    std::ignore = answer_any_twin(folder_, store);
    if (shard_counts_ && is_current && (shard_counts_->take_refusal() || rises)) {
      if (shard_counts_->learn() && rises && is_oldest_) std::ignore = shard_counts_->raise();
    }
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, lapse_ ? kRetryPeriod : kCountingPeriod, [this] { return is_due_; });
    is_due_ = false;
  }
}

Result<> LateStore::judge(Store& store) {
  return has_count(folder_, pool_, store).and_then([this](bool is_current) -> Result<> {
    std::optional<Error> lapse;
    if (!is_current) lapse = Error{Code::kUnavailable, older_copy_error(folder_, pool_).message};
    const std::scoped_lock lock(mutex_);
    if (lapse && !lapse_) spdlog::error("{}", lapse->message);
    if (lapse.has_value() != lapse_.has_value()) is_to_rise_ = is_due_ = true;
    changed_.notify_all();
    lapse_ = lapse;
    return lapse ? fail(*lapse) : Result<>();
  });
}

// Its blocks and votes stay in its folder.
void LateStore::look_for_a_copy(Store& store) {
  if (const std::scoped_lock lock(mutex_); !has_joined_ || lapse_) return;
  if (is_replaced_by_a_copy(folder_, store) == true && give_up_place(folder_))
    restart_process("a copy of its folder has taken its place");
}

void LateStore::note_has_joined() {
  const std::scoped_lock lock(mutex_);
  has_joined_ = is_due_ = true;
  changed_.notify_all();
}

void LateStore::note_is_oldest(bool is_oldest) {
  if (!is_oldest_.exchange(is_oldest) && is_oldest) is_to_rise_ = true;
}

Result<> LateStore::look_at_count(Store& store) {
  std::unique_lock lock(mutex_);
  const std::optional<CountFile> count = count_;
  lock.unlock();
  const Result<bool> is_same = count ? is_there(*count, store) : true;
  if (is_same != false) return is_same.map([](bool /*it_is*/) {});
  const std::scoped_lock counting(counting_);
  return judge(store);
}

// In a folder a look is one system call. In a bucket it is a request, so it is made only where it protects
// data. Files of steps on other shards must not depend on the first.
template <class Write>
std::invoke_result_t<Write> LateStore::between_looks(const std::string& key, const Write& write) {
  const Result<Store*> opened = target();
  if (!opened) return fail(opened.error());
  Store& store = **opened;
  is_to_rise_ = true;
  const std::vector<Store*> shards = store.parts();
  const bool is_folder = shards.front()->root() != nullptr;
  if (shards.size() > 1 && is_file_of_a_step(key)) return write();
  if (!is_folder && !lets_blocks_or_votes_go(key)) return write();
  auto written = (is_folder ? look_at_count(store) : Result<>()).and_then(write);
  if (const Result<> after = written ? look_at_count(store) : Result<>(); !after) return fail(after.error());
  return written;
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
        if (is_anew) is_to_rise_ = is_due_ = true;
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
  return between_looks(key, [&] { return ForwardingStore::put(key, contents); });
}

Result<> LateStore::put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) {
  return between_looks(key, [&] { return ForwardingStore::put_leaving(key, contents, free_bytes); });
}

Result<bool> LateStore::create(const std::string& key, const Buffers& contents) {
  return between_looks(key, [&] { return ForwardingStore::create(key, contents); });
}

Result<bool> LateStore::create_agreed(const std::string& key, const Buffers& contents) {
  return between_looks(key, [&] { return ForwardingStore::create_agreed(key, contents); });
}

// Another helper's write may have gone to a copy.
Result<bool> LateStore::confirm(const std::string& key) {
  return between_looks(key, [&] { return ForwardingStore::confirm(key); });
}

Result<Store*> LateStore::target() const {
  const std::scoped_lock lock(mutex_);
  if (!outcome_) return fail(Code::kUnavailable, "the store has not answered since this helper started");
  if (!*outcome_) return fail(Code::kUnavailable, "{}", outcome_->error().message);
  if (lapse_) return fail(*lapse_);
  return (*outcome_)->get();
}

}  // namespace tp
