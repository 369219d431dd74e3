#include "helper/hold/holdings.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "helper/hold/repair_room.hpp"
#include "helper/node/read_entry.hpp"

namespace tp {

void Held::add_partners(const Holders& others) {
  for (const Incarnation other : others) doubts_partners |= std::ranges::count(partners, other) == 0;
  tp::add_partners(partners, others);
  std::erase_if(parities, [&](const auto& parity) {
    return std::ranges::count(others, parity.first) > 0 || std::ranges::count(partners, parity.first) == 0;
  });
}

void Held::remove_partner(Incarnation partner) {
  std::erase(partners, partner);
  add_partners({});
}

void Held::add_parity(Incarnation holder, uint32_t row) {
  const bool has_a_copy = std::ranges::count(partners_with_copies(), holder) > 0;
  add_partners({holder});
  if (!has_a_copy) parities.emplace_back(holder, row);
}

Holders Held::partners_with_copies() const {
  Holders holders = partners;
  for (const auto& [holder, row] : parities) std::erase(holders, holder);
  return holders;
}

std::map<Address, std::vector<RecordVersion>> by_partner(const Directory& directory,
                                                         std::span<const HeldRef> records) {
  std::map<Address, std::vector<RecordVersion>> shares;
  for (const HeldRef& held : records) {
    for (const Incarnation partner : held->partners) {
      if (const HelperEntry* helper = directory.helper(partner))
        shares[helper->identity.address].push_back(held->version);
    }
  }
  return shares;
}

std::pair<HeldRef, bool> Holdings::emplace(const Record& record, uint64_t encoded_size) {
  const StepName step{record.run, record.header.step};
  const RecordVersion version = version_of(record.header);
  HeldRef& held = batches_[step][version];
  if (held) return {held, false};
  const uint64_t header_memory = memory_of(record.header);
  held = std::make_shared<Held>(Held{step, version, std::max(encoded_size, kLeastRecordBytes), header_memory,
                                     encoded_size + header_memory, node_.loop.now(), encoded_size});
  held->has_only_attributes = has_only_attributes(record.header);
  ++count_;
  held_bytes_ += held->size;
  reinforcing_room_.add(held->held_as, held->size);
  held_by_run_[step.run] += held->size;
  return {held, true};
}

std::vector<HeldRef> Holdings::add(std::vector<Record> records, std::function<void(Result<>)> done) {
  std::vector<HeldRef> awaited;
  std::vector<HeldRef> added;
  std::vector<HeldRef> written;
  std::vector<Buffers> entries;
  for (Record& record : records) {
    Buffers encoded = encode_record(record);
    const auto [held, is_new] = emplace(record, total_size(encoded));
    if (!is_new) ++held->times_counted_on;
    if (!held->is_on_disk()) awaited.push_back(held);
    if (!is_new && !held->is_unsound) continue;
    if (is_new) added.push_back(held);
    written.push_back(held);
    uncache(*held);
    held->is_unreadable = false;
    held->head_checksum = checksum(encoded.front().span());
    entries.push_back(std::move(encoded));
    held->cached = std::make_unique<Record>(std::move(record));
    cached_bytes_ += held->memory;
    cache_[held->cache_turn = ++last_cache_turn_] = held.get();
  }
  if (awaited.empty()) {
    node_.loop.post([done = std::move(done)] { done({}); });
    return added;
  }
  // Appends complete in order, so this also waits for those that an earlier call is writing.
  journal_.append_all(std::move(entries), [this, awaited = std::move(awaited), written = std::move(written),
                                           done = std::move(done)](const Result<Journal::EntryIds>& ids) {
    if (!ids) node_.count("record_write_failed");
    for (size_t i = 0; i < written.size(); ++i) {
      if (ids) {
        note_synced(written[i], (*ids)[i]);
      } else if (!written[i]->entry) {
        drop(written[i]);
      }
    }
    if (!ids) return done(fail(ids.error()));
    if (std::ranges::all_of(awaited, [](const HeldRef& held) { return held->is_on_disk() || held->stored; }))
      return done({});
    done(fail(Code::kUnavailable, "an earlier write of the record failed"));
  });
  return added;
}

void Holdings::note_synced(const HeldRef& held, Journal::EntryId entry) {
  if (is_gone(held) || held->is_on_disk()) return journal_.release(entry);
  if (std::exchange(held->is_unsound, false)) journal_.release(*held->entry);
  held->entry = entry;
  if (memory_is_exceeded()) uncache(*held);
}

bool Holdings::memory_is_exceeded() const { return cached_bytes_ + *read_back_bytes_ > cache_limit_; }

// Under a backlog the cache fills with the newest records, which are needed last.
std::shared_ptr<void> Holdings::take_from_cache(uint64_t bytes) {
  *read_back_bytes_ += bytes;
  for (auto kept = cache_.end(); kept != cache_.begin() && memory_is_exceeded();) {
    Held& held = *std::prev(kept)->second;
    if (held.is_on_disk() && !held.is_in_a_pack) {
      uncache(held);
    } else {
      --kept;
    }
  }
  return {read_back_bytes_.get(), [total = read_back_bytes_, bytes](void* /*total*/) { *total -= bytes; }};
}

Task<Loaded> Holdings::load(std::vector<HeldRef> records) {
  Loaded loaded;
  const Inbox<Answer<Buffer>> reads(node_.loop);
  size_t awaited = 0;
  uint64_t bytes_read = 0;
  for (size_t i = 0; i < records.size(); ++i) {
    const HeldRef& held = records[i];
    if (held->cached && held->entry &&
        checksum(encode_record(*held->cached).front().span()) != held->head_checksum) {
      node_.count("record_damaged_in_memory");
      uncache(*held);
    }
    if (held->cached) {
      loaded.held.push_back(held);
      loaded.records.push_back(*held->cached);
    } else if (held->entry) {
      node_.count("record_read_back");
      ++awaited;
      bytes_read += held->memory;
      journal_.read(*held->entry, [reads, i](Result<Buffer> bytes) { reads.push({i, std::move(bytes)}); });
    }
  }
  if (awaited > 0) loaded.memory = take_from_cache(bytes_read);
  for (; awaited > 0; --awaited) {
    const Answer<Buffer> read = co_await reads;
    const HeldRef& held = records[read.from];
    if (Result<Record> record = read.result.and_then(decode_record)) {
      held->is_unreadable = false;
      loaded.held.push_back(held);
      loaded.records.push_back(std::move(*record));
    } else if (record.error().code == Code::kCorrupt) {
      spdlog::error("a record of {} is damaged on this disk: {}", to_string(held->step.run),
                    record.error().message);
      node_.count("record_damaged");
      give_up(held->step, {&held, 1}, {});
    } else {
      held->is_unreadable = true;
      failed_reads_.insert(held->step);
    }
  }
  co_return loaded;
}

void Holdings::note_check(const HeldRef& held, const Result<>& outcome) {
  const bool was_unsound = std::exchange(held->is_unsound, !outcome);
  if (outcome) return;
  if (!was_unsound) {
    spdlog::error("a record of {} is to be repaired: {}", to_string(held->step.run), outcome.error().message);
    node_.count("record_found_unsound");
  }
  if (held->cached) add({*held->cached}, [](const Result<>& /*the_next_check_tells*/) {});
  tell_partners(held->step, {&held, 1}, {});
}

void Holdings::uncache(Held& held) {
  if (!held.cached) return;
  cached_bytes_ -= held.memory;
  cache_.erase(held.cache_turn);
  held.cached.reset();
}

void Holdings::drop(const HeldRef& held) {
  if (std::exchange(held->role, Held::Role::kGone) == Held::Role::kGone) return;
  uncache(*held);
  if (held->entry) journal_.release(*std::exchange(held->entry, std::nullopt));
  --count_;
  held_bytes_ -= held->size;
  reinforcing_room_.remove(held->held_as, held->size);
  if ((held_by_run_[held->step.run] -= held->size) == 0) held_by_run_.erase(held->step.run);
  const auto batch = batches_.find(held->step);
  batch->second.erase(held->version);
  if (batch->second.empty()) batches_.erase(batch);
}

void Holdings::tell_partners(const StepName& step, std::span<const HeldRef> records, const Holders& heirs) {
  for (auto& [address, versions] : by_partner(node_.directory, records))
    node_.rpc.tell(node_.peers.link(address),
                   GivenUp{step, std::move(versions), node_.self.incarnation, heirs});
}

void Holdings::give_up(const StepName& step, std::span<const HeldRef> records, const Holders& heirs) {
  tell_partners(step, records, heirs);
  // Neither a receipt nor a forwarding note counts on a copy that only repair has made.
  const auto is_counted_on = [](const HeldRef& held) { return !held->is_repair || held->stays_copied; };
  if (node_.draining() || std::ranges::any_of(records, is_counted_on)) on_left(step, heirs);
  for (const HeldRef& held : records) drop(held);
}

// No vote need name that keeper, so an assembler does not ask it, and it would wait for more records.
void Holdings::leave_to(const StepName& step, std::span<const HeldRef> records, const Holders& keepers) {
  if (records.empty()) return;
  std::set<Slot> slots;
  for (const HeldRef& held : records) slots.insert(held->version.key.slot);
  const Identity& packer = node_.directory.helper(keepers.front())->identity;
  node_.rpc.tell(node_.peers.link(packer.address),
                 Flush{step, {slots.begin(), slots.end()}, packer.id, Need::kComplete});
  give_up(step, records, keepers);
}

Task<> Holdings::recover(Stripes& stripes, std::function<void(const HeldRef&)> found) {
  const std::vector<Journal::EntryId> entries = journal_.recovered();
  for (const Journal::EntryId entry : entries) {
    const Result<Buffer> bytes = co_await read_entry(node_.loop, journal_, entry);
    if (!bytes && bytes.error().code == Code::kUnavailable) {
      spdlog::error("{}; the record is kept for the next start", bytes.error().message);
      has_unread_records_ = true;
      continue;
    }
    if (bytes && is_stripe(bytes->span())) {
      stripes.recover(entry, *bytes);
      continue;
    }
    const Result<Record> record = bytes.and_then(decode_record);
    if (!record) {
      spdlog::error("skipping a damaged record: {}", record.error().message);
      node_.count("record_damaged");
      journal_.release(entry);
      continue;
    }
    const HeldRef held = emplace(*record, bytes->size()).first;
    note_synced(held, entry);
    held->recovered = true;
    node_.count("records_recovered");
    found(held);
    on_recovered(*held);
  }
  recovered_ = true;
}

const Holdings::PoolShape& Holdings::pool_shape() const {
  const Directory& pool = node_.directory;
  if (pool_shape_ && pool_shape_->view == pool.view_version()) return *pool_shape_;
  std::map<std::string_view, size_t> by_domain;
  std::map<std::string_view, DomainRoom> rooms;
  const bool has_domains = pool.domain_count() >= domains_to_bear(pool.failures());
  uint64_t on_disk = 1;
  for (const HelperEntry* helper : pool.ring()) {
    const Identity& other = helper->identity;
    ++by_domain[other.domain];
    if (helper->staging_bytes > 0) {
      DomainRoom& room = rooms[has_domains ? other.domain : other.id];
      room = {room.helpers + 1, room.bytes + static_cast<double>(helper->staging_bytes)};
    }
    if (other.id != node_.self.id && host_of(other.address) == host_of(node_.self.address)) ++on_disk;
  }
  on_disk = std::min<uint64_t>(on_disk,
                               std::max<size_t>(pool.ring().size(), pool.failures() + 1) - pool.failures());
  std::vector<size_t> domains;
  std::ranges::copy(by_domain | std::views::values, std::back_inserter(domains));
  std::vector<DomainRoom> limits;
  std::ranges::copy(rooms | std::views::values, std::back_inserter(limits));
  return pool_shape_.emplace(
      PoolShape{pool.view_version(), share_for_repairs(std::move(domains), pool.failures()), on_disk,
                limit_that_is_repairable(std::move(limits), pool.failures()),
                std::max<uint64_t>(records_of_a_stripe(by_domain.size(), pool.failures()), 1)});
}

uint64_t Holdings::reserve_of(uint64_t room) const {
  return static_cast<uint64_t>(static_cast<double>(room) * pool_shape().share_for_repairs);
}

uint64_t Holdings::limit_for_new() const {
  const uint64_t limit = std::min(intake_limit(), pool_shape().repairable_limit / 8 * 7);
  return limit - reserve_of(limit);
}

void Holdings::count_as(Held& held, Holding kind) {
  reinforcing_room_.remove(std::exchange(held.held_as, kind), held.size);
  reinforcing_room_.add(kind, held.size);
}

uint64_t Holdings::room_to_reinforce() const { return reinforcing_room_.owed(pool_shape().stripe_records); }

bool Holdings::needs_reinforcing() const {
  return node_.directory.failures() == 1 && node_.directory.ring().size() > 2 &&
         reinforcing_room_.held() + room_to_reinforce() > cache_limit_ / 2;
}

uint64_t Holdings::owed_room() const { return needs_reinforcing() ? room_to_reinforce() : 0; }

// A disk that takes no new records must count, or it would be in no hurry to write those that it has.
bool Holdings::crowded() const {
  return disk_bytes() > disk_limit() / 2 || disk_bytes() + owed_room() > limit_for_new() ||
         count_ > kMostRecords / 2 || refuses();
}

bool Holdings::full(uint64_t owed) const {
  const uint64_t owed_records =
      owed / std::max<uint64_t>(held_bytes_ / std::max<size_t>(count_, 1), kLeastRecordBytes);
  return full_for_repairs() || disk_bytes() + owed > limit_for_new() ||
         room_on_disk() <
             helpers_on_disk() * owed + reserve_of(helpers_on_disk() * disk_bytes() + room_on_disk()) ||
         count_ + owed_records > kMostRecords - reserve_of(kMostRecords);
}

std::pair<uint64_t, uint64_t> Holdings::room_for_new() const {
  const uint64_t bytes = limit_for_new();
  const uint64_t records = kMostRecords - reserve_of(kMostRecords);
  return {bytes, bytes - std::min(bytes, std::max(disk_bytes(), bytes / records * count_))};
}

std::vector<StepName> Holdings::steps() const {
  std::vector<StepName> steps;
  steps.reserve(batches_.size());
  for (const auto& [step, batch] : batches_) steps.push_back(step);
  return steps;
}

std::vector<HeldRef> Holdings::of(const StepName& step) const {
  std::vector<HeldRef> records;
  if (const auto batch = batches_.find(step); batch != batches_.end()) {
    for (const auto& [key, held] : batch->second) records.push_back(held);
  }
  return records;
}

HeldRef Holdings::find(const StepName& step, const RecordVersion& version) const {
  for (const HeldRef& held : find(step, {&version.key, 1})) {
    if (held->version == version) return held;
  }
  return nullptr;
}

std::vector<HeldRef> Holdings::find(const StepName& step, std::span<const RecordKey> keys) const {
  std::vector<HeldRef> records;
  const auto batch = batches_.find(step);
  if (batch == batches_.end()) return records;
  for (const RecordKey& key : keys) {
    for (auto held = batch->second.lower_bound({key, 0});
         held != batch->second.end() && held->first.key == key; ++held)
      records.push_back(held->second);
  }
  return records;
}

}  // namespace tp
