#include "common/store/agreeing_store.hpp"

#include <future>
#include <list>
#include <mutex>
#include <random>
#include <thread>

#include "common/base/digest.hpp"
#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

using namespace std::chrono_literals;

constexpr int kMostTries = 10;
constexpr auto kFirstPause = 20ms;
constexpr auto kLongestPause = 1000ms;
constexpr auto kSlowestCall = 2s;
constexpr int kCallsToFinish = 5;  // That a caller needs after its ballot.
constexpr size_t kCallsAtOnce = 16;
constexpr size_t kMostExpected = 64;
constexpr size_t kRoundDigits = 12;
constexpr std::string_view kValueSuffix = ".value";

// Inside the run's folder, if the key is, so that they go with it.
std::string ballots_folder(const std::string& key) {
  const std::vector<std::string_view> parts = split(key, '/');
  std::string folder;
  for (size_t depth = 0; depth < std::min<size_t>(2, parts.size() - 1); ++depth)
    folder += fmt::format("{}/", parts[depth]);
  return fmt::format("{}.ballots-{:016x}", folder, checksum(bytes_of(key)));
}

// One caller's part in choosing a file's bytes. A ballot is an empty file, ROUND-RANDOM, and its vote is the
// same name with a suffix. Each caller writes and then lists, so of any two at least one sees the other.
// The highest ballot and vote go only once the file is there, and from then on the server refuses every
// create.
class Agreement {
 public:
  Agreement(Store& store, const std::string& key) : store_(store), folder_(ballots_folder(key)) {}

  // The first half, which needs no bytes. True if no ballot is higher.
  Result<bool> prepare() {
    if (const Result<bool> waits = another_is_at_work(); waits.value_or(true))
      return waits.map(std::logical_not());
    ballot_ = fmt::format("{:0{}}-{}", round_, kRoundDigits, random_name());
    Result<bool> leads = cast(ballot_, {});
    is_prepared_ = leads.value_or(false);
    return leads;
  }

  [[nodiscard]] bool is_prepared() const { return is_prepared_; }

  // Nothing if a higher ballot is in the way.
  Result<std::optional<Buffer>> propose(const Buffer& mine) {
    if (const Result<bool> leads = is_prepared_ ? true : prepare(); !leads.value_or(false))
      return nothing(leads);
    is_prepared_ = false;  // A ballot has one vote.
    Buffer value = mine;
    const auto vote = std::ranges::find_if(seen_.rbegin(), seen_.rend(), is_vote);
    if (vote != seen_.rend()) {
      Result<Buffer> earlier = store_.read_all(folder_ + '/' + vote->name);
      if (!earlier && earlier.error().code == Code::kNotFound) return std::nullopt;
      if (!earlier) return fail(earlier.error());
      if (!is_intact(vote->name, *earlier))
        return fail(Code::kUnavailable, "{}/{} was damaged when it was read", folder_, vote->name);
      value = std::move(*earlier);
    }
    has_voted_ = true;
    const Result<bool> chosen = cast(ballot_ + ending_for(value), {value});
    if (!chosen.value_or(false)) return nothing(chosen);
    return value;
  }

  [[nodiscard]] bool has_voted() const { return has_voted_; }

  Result<> look() {
    return store_.list(folder_).map([&](std::vector<StoreEntry> files) {
      seen_ = std::move(files);
      std::erase_if(seen_, [](const StoreEntry& file) { return !round_of(file); });
      if (!seen_.empty()) round_ = std::max(round_, round_of(seen_.back()).value_or(0) + 1);
    });
  }

  // True if another caller has got further since the last look. A new ballot would undo that.
  Result<bool> another_is_at_work() {
    if (seen_.empty()) return false;
    const std::string highest = seen_.back().name;
    return look().map([&] { return !seen_.empty() && seen_.back().name != highest; });
  }

  // Call it only once the file exists. What it fails to remove does no harm.
  void clear() {
    std::vector<std::future<Result<>>> removals;
    removals.reserve(seen_.size());
    for (const StoreEntry& file : seen_) {
      if (std::ranges::count(own_, file.name) == 0) own_.push_back(file.name);
    }
    for (const std::string& name : own_) {
      const auto when = removals.size() < 4 ? kOnAThreadIfAny : std::launch::deferred;
      removals.push_back(std::async(when, [&] { return store_.remove(folder_ + '/' + name); }));
    }
    for (const auto& removal : removals) removal.wait();
  }

  // The same for one that has only waited. If each of a crowd removed every ballot, that would take its
  // square.
  void withdraw() {
    seen_.clear();
    clear();
  }

  // For a caller that gives up, and may call again and again. The highest ballot stops whoever a lower one
  // would, and only the highest vote is ever read.
  void prune() {
    const auto vote = std::ranges::find_if(seen_.rbegin(), seen_.rend(), is_vote);
    for (auto file = seen_.rbegin(); file != seen_.rend(); ++file) {
      if (file != seen_.rbegin() && file != vote && !store_.remove(folder_ + '/' + file->name)) return;
    }
  }

 private:
  static std::optional<uint64_t> round_of(const StoreEntry& file) {
    return layout::number_in(file.name.substr(0, kRoundDigits));
  }
  static bool is_vote(const StoreEntry& file) { return file.is_file_ending(kValueSuffix); }

  // Whoever adopts a vote writes it anew, so its name has its checksum. Earlier releases put none there.
  static std::string ending_for(const Buffer& value) {
    return fmt::format("_{:016x}{}", checksum(value.span()), kValueSuffix);
  }
  static bool is_intact(const std::string& vote, const Buffer& value) {
    return vote.find('_') == std::string::npos ? check_envelope(value.span()).has_value()
                                               : vote.ends_with(ending_for(value));
  }

  static Result<std::optional<Buffer>> nothing(const Result<bool>& cast) {
    return cast.map([](bool /*leads*/) { return std::optional<Buffer>(); });
  }

  // True if no ballot is higher.
  Result<bool> cast(const std::string& name, const Buffers& contents) {
    own_.push_back(name);
    if (const Result<> written = store_.put(folder_ + '/' + name, contents); !written)
      return fail(written.error());
    if (const Result<> listed = look(); !listed) return fail(listed.error());
    // Either another has cleared up, or the listing cannot be trusted.
    if (std::ranges::count(seen_, name, &StoreEntry::name) == 0) return false;
    // A ballot that went with its run's folder has stopped nobody since.
    return seen_.back().name.starts_with(ballot_) &&
           std::ranges::count(seen_, ballot_, &StoreEntry::name) > 0;
  }

  Store& store_;
  std::string folder_;
  uint64_t round_ = 0;
  std::string ballot_;
  bool is_prepared_ = false;
  bool has_voted_ = false;
  std::vector<std::string> own_;
  std::vector<StoreEntry> seen_;
};

class AgreeingStore final : public Store {
 public:
  explicit AgreeingStore(std::unique_ptr<Store> store) : store_(std::move(store)) {}

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    // Empty files cannot differ, and a probe is there to test the server itself.
    if (total_size(contents) == 0 || key.starts_with(".probe") || !check_key(key))
      return store_->create(key, contents);
    const std::shared_ptr<Agreement> expected = take_expected(key);
    const std::shared_ptr<Agreement> agreement =
        expected ? expected : std::make_shared<Agreement>(*store_, key);
    Result<bool> created = create_by(*agreement, key, join(contents));
    if (!created) {
      agreement->prune();
    } else if (!agreement->has_voted()) {
      agreement->withdraw();
    } else if (!expected || !in_background("", agreement, &Agreement::clear)) {
      agreement->clear();
    }
    return created;
  }

  void expect_create(const std::string& key) override {
    if (check_key(key)) in_background(key, std::make_shared<Agreement>(*store_, key), &Agreement::prepare);
  }

  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override {
    Agreement agreement(*store_, key);
    Result<std::optional<Buffer>> chosen = choose(agreement, key, mine);
    if (!chosen) agreement.prune();
    return chosen;
  }

  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    Result<bool> created = store_->create(key, contents);
    if (Agreement agreement(*store_, key); !created && agreement.look()) agreement.prune();
    return created;
  }

  Result<> end_agreement(const std::string& key) override {
    Agreement agreement(*store_, key);
    return agreement.look().map([&] { agreement.clear(); });
  }

  bool agrees_first() override { return true; }

  Result<> put(const std::string& key, const Buffers& contents) override {
    return store_->put(key, contents);
  }
  Result<> send_ahead(const std::string& key, const Buffers& start,
                      std::unique_ptr<Upload>& upload) override {
    return store_->send_ahead(key, start, upload);
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_->read(key, offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override { return store_->list(folder); }
  Result<> remove(const std::string& key) override { return store_->remove(key); }
  Result<> sync(const std::string& folder) override { return store_->sync(folder); }
  Result<bool> confirm(const std::string& key) override { return store_->confirm(key); }
  Result<std::optional<int64_t>> server_unix_ms() override { return store_->server_unix_ms(); }
  Result<std::optional<int64_t>> marker_unix_ms() override { return store_->marker_unix_ms(); }
  [[nodiscard]] size_t calls_at_once() const override { return kCallsAtOnce; }

 private:
  struct Errand {
    std::string key;  // Of the create that will take it over, if any.
    std::shared_ptr<Agreement> agreement;
    std::future<void> done;
  };

  // False if too many are under way.
  bool in_background(std::string key, const std::shared_ptr<Agreement>& agreement,
                     std::function<void(Agreement&)> work) {
    const std::lock_guard lock(mutex_);
    const auto is_over = [](const Errand& one) {
      return one.done.wait_for(0s) != std::future_status::timeout;
    };
    errands_.remove_if(
        [&](const Errand& one) { return (one.key.empty() || one.key == key) && is_over(one); });
    if (errands_.size() == kMostExpected && is_over(errands_.front())) errands_.pop_front();
    if (errands_.size() == kMostExpected) return false;
    errands_.push_back(
        {std::move(key), agreement, std::async(kOnAThreadIfAny, std::move(work), std::ref(*agreement))});
    return true;
  }

  // Null if the create was not expected.
  std::shared_ptr<Agreement> take_expected(const std::string& key) {
    std::unique_lock lock(mutex_);
    const auto found = std::ranges::find(errands_, key, &Errand::key);
    if (found == errands_.end()) return nullptr;
    const Errand errand = std::move(*found);
    errands_.erase(found);
    lock.unlock();
    errand.done.wait();
    return errand.agreement;
  }

  Result<bool> create_by(Agreement& agreement, const std::string& key, const Buffer& mine) {
    const Result<std::optional<Buffer>> chosen = choose(agreement, key, mine);
    if (!chosen) return fail(chosen.error());
    const std::optional<Buffer>& value = *chosen;
    const Result<bool> created = value ? store_->create(key, {*value}) : false;
    if (!created) return created;
    if (value ? value->text() != mine.text() : !agreement.has_voted()) return false;
    return *created ? true : holds(key, mine);
  }

  // Nothing if the file is there.
  Result<std::optional<Buffer>> choose(Agreement& agreement, const std::string& key, const Buffer& mine) {
    for (int tries = 0; tries < kMostTries; ++tries) {
      const auto began = std::chrono::steady_clock::now();
      const bool looks = !agreement.is_prepared();
      if (looks) {
        const Result<Buffer> there = store_->read(key, 0, 1);
        if (there) return std::nullopt;
        if (there.error().code != Code::kNotFound) return fail(there.error());
      }
      const auto read = std::chrono::steady_clock::now();
      Result<std::optional<Buffer>> chosen = agreement.propose(mine);
      if (!chosen || *chosen) return chosen;
      // Whoever has outbid this caller must get the time to finish, or they take turns at that for ever.
      const auto call = std::chrono::duration_cast<std::chrono::milliseconds>(
          std::min<std::chrono::nanoseconds>({looks ? read - began : kSlowestCall,
                                              (std::chrono::steady_clock::now() - read) / 2, kSlowestCall}));
      const auto longest =
          std::min(kFirstPause * (1 << tries), kLongestPause) + std::min(2 * tries, 6) * call;
      std::this_thread::sleep_for(kCallsToFinish * call + longest / 2 +
                                  1ms * (std::random_device()() % longest.count()));
    }
    return fail(Code::kUnavailable, "cannot create {}: others keep trying to, or listings lack new files",
                key);
  }

  // Another caller may have written this one's bytes for it.
  Result<bool> holds(const std::string& key, const Buffer& mine) {
    return store_->read_all(key).map([&](const Buffer& bytes) { return bytes.text() == mine.text(); });
  }

  std::unique_ptr<Store> store_;
  std::mutex mutex_;
  std::list<Errand> errands_;  // Oldest first. Their end is awaited before the store goes.
};

}  // namespace

std::unique_ptr<Store> make_agreeing_store(std::unique_ptr<Store> store) {
  return std::make_unique<AgreeingStore>(std::move(store));
}

}  // namespace tp
