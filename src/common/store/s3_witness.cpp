#include "common/store/s3_witness.hpp"

#include <algorithm>
#include <thread>

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/s3_listing.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

constexpr size_t kMostRemembered = 4096;
constexpr std::chrono::seconds kReadCountsFor(30);
constexpr int kMostLooks = 3;  // Tidying or a user may remove a witness.
constexpr int kMostWritesOfAName = 8;
constexpr std::chrono::milliseconds kNamePause(250);

bool has_part(std::string_view key, std::string_view part) {
  return key.find(part) != std::string_view::npos;
}

// The folder of a run that has the key, such as "steps". It goes by position, since a run may have any name.
std::string_view kind_of(std::string_view key) {
  if (key.starts_with(".removed/")) key.remove_prefix(std::min(key.size(), key.find('/', 9) + 1));
  const std::vector<std::string_view> parts = split(key, '/');
  if (key.starts_with('.') || parts.size() < 3) return "";
  return parts.size() > 3 && layout::uid_in(parts[2]) ? parts[3] : parts[2];
}

bool is_of_a_ledger(std::string_view key) {
  return key.starts_with(".ledgers/") || kind_of(key) == "ledgers" || kind_of(key) == "epochs";
}

bool is_of_a_name(std::string_view key) { return kind_of(key) == "declaration" || kind_of(key) == "head"; }

// Files on the strength of which a record or a vote may go.
bool needs_a_witness(std::string_view key) {
  if (has_part(key, "/.ballots-") || key.ends_with(".declaration")) return false;
  const std::string_view kind = kind_of(key);
  return is_of_a_ledger(key) || kind == "steps" || kind == "manifests" || kind == "attributes";
}

std::string own_witness_of(const std::string& key) {
  return fmt::format("{}.{}.witness", key, random_name());
}

std::string unquoted(std::string etag) {
  std::erase(etag, '"');
  return etag;
}

bool may_be_same(const std::string& one, const std::string& other) {
  return one.empty() || other.empty() || one == other;
}

tl::unexpected<Error> not_on_the_volume() {
  return fail(Code::kUnavailable,
              "no listing shows it beside a copy of {}; has every gateway's server its volume mounted?",
              kStoreMarker);
}

}  // namespace

// A step's files share one witness, which goes when the step is tidied, so that a pack costs no more requests
// than a look at the marker would. Other folders grow without limit, and are listed only by a file's name.
Witness::Check::Check(Witness* owner, std::string key) : owner_(owner), key_(std::move(key)) {
  if (owner_ == nullptr || kind_of(key_) == "steps") return;
  own_ = own_witness_of(key_);
  making_ = std::async(kOnAThreadIfAny, [owner, witness = own_] { return owner->make(witness); });
}

Witness::Check::~Check() {
  if (!own_.empty()) owner_->remove_later(std::move(own_), std::move(making_));
}

Result<std::optional<std::string>> Witness::Check::find_etag() {
  const std::string folder = folder_of(key_) + '/';
  Result<> made = making_.valid() ? making_.get() : Result<>();
  for (int looks = 1; made; ++looks) {
    Result<std::optional<std::string>> found =
        own_.empty() ? owner_->look(key_, folder, folder + ".witness") : owner_->look(key_, key_, own_);
    if (found || (found.error().code != Code::kNotFound && found.error().code != Code::kConflict))
      return found;
    if (looks == kMostLooks) return not_on_the_volume();
    if (found.error().code == Code::kConflict && own_.empty()) own_ = own_witness_of(key_);
    made = owner_->make(own_.empty() ? folder + ".witness" : own_);
  }
  return fail(made.error());
}

Result<> Witness::Check::end_write(const std::string& etag) {
  if (owner_ == nullptr) return {};
  return find_etag().and_then([&](const std::optional<std::string>& listed) -> Result<> {
    if (!listed || !may_be_same(*listed, unquoted(etag))) return not_on_the_volume();
    return is_of_a_ledger(key_) ? owner_->await_names([](const std::string& /*any*/) { return true; })
                                : Result<>();
  });
}

Witness::~Witness() {
  std::ignore = await_names([](const std::string& /*any*/) { return true; });
  for (const std::future<void>& removal : removals_) removal.wait();
}

Witness::Marker Witness::marker() {
  const std::lock_guard lock(mutex_);
  return marker_;
}

Witness::Check Witness::begin_write(const std::string& key, uint64_t bytes) {
  if (!client_.location().uses_witnesses) return {nullptr, ""};
  std::unique_lock lock(mutex_);
  has_written_ = true;
  const bool is_needed = !marker_.id.empty() && bytes > 0 && needs_a_witness(key);
  lock.unlock();
  return {is_needed ? this : nullptr, key};
}

void Witness::see_to_name(const std::string& key, std::function<void()> write_again) {
  if (!is_of_a_name(key) || marker().id.empty()) return;
  const auto see_to = [this, key, write_again = std::move(write_again)] {
    for (int writes = 1;; ++writes) {
      Result<> shown = Check(this, key).end_write("");
      if (shown || writes == kMostWritesOfAName) return shown;
      if (shown.error().code == Code::kNoSpace) return Result<>();  // Then its link finds none either.
      std::this_thread::sleep_for(kNamePause * (writes - 1));
      write_again();
    }
  };
  std::shared_future<Result<>> outcome = std::async(kOnAThreadIfAny, see_to);
  const std::lock_guard lock(mutex_);
  names_.emplace(key, std::move(outcome));
}

void Witness::await_name(const std::string& key) {
  if (is_of_a_name(key) && client_.location().uses_witnesses)
    std::ignore = await_names([&](const std::string& other) { return other == key; });
}

Result<> Witness::await_names(const std::function<bool(const std::string&)>& is_awaited) {
  std::unique_lock lock(mutex_);
  const auto names = names_;
  lock.unlock();
  Result<> all;
  for (const auto& [key, outcome] : names) {
    if (is_awaited(key) && !outcome.get()) all = outcome.get();
  }
  lock.lock();
  std::erase_if(names_, [&](const auto& name) {
    return is_awaited(name.first) &&
           name.second.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  return all;
}

// What a failed write has left on another volume can be read there. A process that only reads may lack the
// right to make a witness, and lets nothing go.
Result<> Witness::note_read(const std::string& key, const S3Response& response) {
  if (!client_.location().uses_witnesses) return {};
  const std::string etag = unquoted(response.etag);
  {
    const std::lock_guard lock(mutex_);
    const bool has_id = (key == kStoreMarker || key == kLateStoreId) && response.status == 200;
    if (has_id && !response.body.empty() && (marker_.id.empty() || marker_.id == response.body.text()))
      marker_ = {key, std::string(response.body.text()), etag};
    if (kind_of(key) == "manifests") {
      if (manifests_read_.size() == kMostRemembered) manifests_read_.pop_front();
      manifests_read_.push_back({key, etag, Clock::now()});
    }
    if (!has_written_ || marker_.id.empty() || !is_of_a_ledger(key) || !needs_a_witness(key)) return {};
  }
  if (response.body.empty() || shown_etag(key) == etag) return {};
  const Result<> shown = Check(this, key).end_write(etag);
  // Ledgers must still be read in a full store, or nothing could be published and then deleted.
  return !shown && shown.error().code == Code::kNoSpace ? Result<>() : shown;
}

// Two attempts at a manifest can differ, and the one that failed can lie on another volume.
Result<bool> Witness::confirm(const std::string& key) {
  if (marker().id.empty()) return true;
  const auto is_what_was_read = [&](const std::optional<std::string>& listed) {
    const std::lock_guard lock(mutex_);
    return listed && std::ranges::none_of(manifests_read_, [&](const Read& read) {
             return read.key == key && !may_be_same(read.etag, *listed) &&
                    Clock::now() < read.when + kReadCountsFor;
           });
  };
  if (is_what_was_read(shown_etag(key))) return true;
  return Check(this, key).find_etag().map(is_what_was_read);
}

Result<> Witness::make(const std::string& witness) {
  const Buffers nothing;
  const std::string source = percent_encode(client_.location().bucket) + client_.target_of(marker().key);
  const S3Request request{.method = "PUT",
                          .target = client_.target_of(witness),
                          .headers = {"x-amz-copy-source: /" + source},
                          .body = &nothing};
  const auto settles = [](const S3Response& response) {
    return response.status == 200 && error_code_of(response).empty();
  };
  return client_.send(request, settles).map([](const S3Response& /*copied*/) {});
}

// Another volume may have another store's marker. A server that encrypts gives each copy a tag of its own.
Result<bool> Witness::is_copy_of_marker(const std::string& witness, const std::string& etag) {
  const Marker own = marker();
  if (!etag.empty() && etag == own.etag) return true;
  const auto settles = [](const S3Response& answer) {
    return answer.status == 200 || is_no_such_key(answer);
  };
  return client_.send({.target = client_.target_of(witness)}, settles).map([&](const S3Response& response) {
    return response.status == 200 && response.body.text() == own.id &&
           may_be_same(etag, unquoted(response.etag));
  });
}

// kNotFound if the listing has no witness, and kConflict if it takes several pages and the file is on
// another.
Result<std::optional<std::string>> Witness::look(const std::string& key, const std::string& prefix,
                                                 const std::string& witness) {
  const Result<std::vector<S3Entry>> entries = list_prefix(client_, prefix);
  if (!entries) return fail(entries.error());
  const auto find = [&](const std::string& wanted) {
    return std::ranges::find_if(*entries, [name = wanted.substr(prefix.size())](const S3Entry& one) {
      return !one.entry.is_folder && one.entry.name == name;
    });
  };
  const auto copy = find(witness);
  const Result<bool> is_there =
      copy == entries->end() ? false : is_copy_of_marker(witness, unquoted(copy->etag));
  if (!is_there) return fail(is_there.error());
  if (!*is_there) return fail(Code::kNotFound, "there is no witness");
  const auto file = find(key);
  if (file == entries->end()) return std::nullopt;
  if (file->page != copy->page) return fail(Code::kConflict, "the witness is on another page");
  note_shown(key, unquoted(file->etag));
  return unquoted(file->etag);
}

void Witness::remove_later(std::string witness, std::future<Result<>> making) {
  std::future<void> removal =
      std::async(kOnAThreadIfAny, [this, witness = std::move(witness), making = std::move(making)] {
        if (making.valid()) making.wait();
        std::ignore = client_.send({.method = "DELETE", .target = client_.target_of(witness)}, is_removed);
      });
  if (removal.wait_for(std::chrono::seconds(0)) == std::future_status::deferred) return removal.wait();
  const std::lock_guard lock(mutex_);
  std::erase_if(removals_, [](const std::future<void>& earlier) {
    return earlier.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  removals_.push_back(std::move(removal));
}

void Witness::note_shown(const std::string& key, const std::string& etag) {
  const std::lock_guard lock(mutex_);
  if (shown_.size() == kMostRemembered) shown_.clear();
  shown_[key] = etag;
}

std::optional<std::string> Witness::shown_etag(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto found = shown_.find(key);
  return found == shown_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tp
