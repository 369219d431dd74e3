#include "stage/holdings.hpp"

#include <spdlog/spdlog.h>

#include "node/read_entry.hpp"

namespace tp {

HeldRef Holdings::add(Record record, Held::Role role, std::optional<CopyId> copy_of) {
  const uint64_t serial = ++last_serial_;
  const CopyId id = copy_of.value_or(CopyId{node_.self.incarnation, serial});
  auto held = std::make_shared<Held>(Held{{record.run, record.header.step},
                                          id,
                                          serial,
                                          record.header.slot,
                                          record.header.body_size() + kHeaderBytes,
                                          role,
                                          node_.loop.now()});
  held_bytes_ += held->size;
  if (role == Held::Role::kStaging && !copy_of) {
    held->fresh = true;
    held->cached = std::move(record);
    cached_bytes_ += held->size;
  }
  const bool added = batches_[held->step].emplace(id, held).second;
  invariant(added, "a copy is held once");
  return held;
}

void Holdings::write(const HeldRef& held, Buffers encoded, std::function<void(Result<>)> done) {
  journal_.append(std::move(encoded),
                  [this, held, done = std::move(done)](const Result<Journal::EntryId>& entry) {
                    if (!entry) {
                      node_.count("record_write_failed");
                      return done(fail(entry.error()));
                    }
                    if (is_gone(held)) {
                      journal_.release(*entry);
                    } else {
                      held->entry = *entry;
                      if (cached_bytes_ > cache_limit_) uncache(*held);
                    }
                    done({});
                  });
}

Task<Result<Record>> Holdings::load(HeldRef held) {
  if (held->cached) co_return *held->cached;
  if (!held->entry) co_return fail(Code::kNotFound, "the record is not on this disk");
  node_.count("record_read_back");
  const Inbox<Result<Buffer>> read(node_.loop);
  journal_.read(*held->entry, read.sink());
  const Result<Buffer> bytes = co_await read;
  Result<Record> record = bytes.and_then(decode_record);
  if (!record && record.error().code == Code::kCorrupt) {
    spdlog::error("a record of {} is damaged on this disk: {}", to_string(held->step.run),
                  record.error().message);
    node_.count("record_damaged");
    drop(held);
  }
  co_return record;
}

void Holdings::uncache(Held& held) {
  if (held.cached) cached_bytes_ -= held.size;
  held.cached.reset();
}

void Holdings::drop(const HeldRef& held) {
  if (std::exchange(held->role, Held::Role::kGone) == Held::Role::kGone) return;
  uncache(*held);
  if (held->entry) journal_.release(*std::exchange(held->entry, std::nullopt));
  held_bytes_ -= held->size;
  const auto batch = batches_.find(held->step);
  batch->second.erase(held->id);
  if (batch->second.empty()) batches_.erase(batch);
}

Task<> Holdings::recover(std::function<void(const HeldRef&)> found) {
  const std::vector<Journal::EntryId> entries = journal_.recovered();
  for (const Journal::EntryId entry : entries) {
    const Result<Buffer> bytes = co_await read_entry(node_.loop, journal_, entry);
    Result<Record> record = bytes.and_then(decode_record);
    if (!record) {
      spdlog::error("skipping a damaged record: {}", record.error().message);
      node_.count("record_damaged");
      journal_.release(entry);
      continue;
    }
    const HeldRef held = add(std::move(*record), Held::Role::kPacker);
    held->entry = entry;
    node_.count("records_recovered");
    found(held);
  }
  recovered_ = true;
}

std::vector<HeldRef> Holdings::of(const StepName& step) const {
  std::vector<HeldRef> records;
  if (const auto batch = batches_.find(step); batch != batches_.end()) {
    for (const auto& [id, held] : batch->second) records.push_back(held);
  }
  return records;
}

HeldRef Holdings::find(const StepName& step, const CopyId& id) const {
  const auto batch = batches_.find(step);
  if (batch == batches_.end()) return nullptr;
  const auto held = batch->second.find(id);
  return held == batch->second.end() ? nullptr : held->second;
}

}  // namespace tp
