#include "fake/store_workers.hpp"

namespace tp::sim {

void StoreWorkers::run(Lane lane, std::function<void()> work, std::function<void()> done) {
  const auto written = std::make_shared<std::set<std::string>>();
  if (lane == Lane::kBulk) {
    const Loop::TimerId timer =
        process_.at(process_.now() + 10s, [this, written] { process_.hung_writes.insert(written); });
    done = [this, written, timer, then = std::move(done)] {
      process_.cancel(timer);
      process_.hung_writes.erase(written);
      then();
    };
  }
  const auto job =
      std::make_shared<Job>(Job{std::move(work), std::move(done), written, process_.scheduler.now()});
  states_.resize(files_.shards.size(), ShardState::kActive);
  for (ShardId id = 0; id < files_.shards.size(); ++id)
    job->table.push_back({id, states_[id], id == 0 && files_.first_has_catalog});
  process_.after(random_.up_to(200us), [this, job] { resume(job); });
}

void StoreWorkers::resume(const JobRef& job) {
  running_ = job;
  job->calls = 0;
  const std::vector<ShardInfo> table = job->table;
  job->work();
  job->table = table;
  running_.reset();
  if (job->calls <= job->answers.size()) process_.post(job->done);
}

template <class T, class Start>
Result<T> StoreWorkers::call(Start start) {
  invariant(running_ != nullptr, "the store is called only by workers");
  const size_t place = running_->calls++;
  if (place < running_->answers.size()) return std::any_cast<Result<T>>(running_->answers[place]);
  if (place == running_->answers.size()) {
    start(Answer<T>([this, job = running_](Result<T> result) {
      job->answers.emplace_back(std::move(result));
      resume(job);
    }));
  }
  return fail(Code::kUnavailable, "not yet");
}

// Runs `stage` a little later, or fails the call. A pause or the process's end comes between stages.
template <class T>
void StoreWorkers::next_stage(const Parts& parts, const Answer<T>& answer, std::function<void()> stage) {
  const auto any_is = [this, parts](Condition Files::Part::*fault) {
    return std::ranges::any_of(parts, [&](ShardId id) { return static_cast<bool>(files_.part(id).*fault); });
  };
  const auto is_down = [=, this] {
    return files_.down || process_.site.no_store || any_is(&Files::Part::down);
  };
  const bool slow = files_.slow || process_.site.slow_store || any_is(&Files::Part::slow) ||
                    (is_down() && random_.chance(0.3));
  const Duration time = slow ? random_.around(20ms, 3s) : random_.around(100us, 5ms);
  process_.after(time, [=, this, stage = std::move(stage)] {
    if (files_.delays.holds_next())
      return files_.delays.keep([=, this] { next_stage(parts, answer, stage); });
    if (files_.hung || process_.site.hung_store || any_is(&Files::Part::hung))
      return process_.after(100ms, [=, this] { next_stage(parts, answer, stage); });
    if (!is_down() && !(files_.flaky && random_.chance(0.15))) return stage();
    answer(fail(Code::kUnavailable, "the store has failed"));
  });
}

template <class T, class Effect>
Result<T> StoreWorkers::call_once(const Parts& parts, Effect effect) {
  return call<T>([&](const Answer<T>& answer) {
    Parts asked = parts;
    std::erase_if(asked, [this](ShardId id) { return is_forgotten(id); });
    next_stage(asked, answer, [this, asked, answer, effect] {
      next_stage(asked, answer, [answer, result = effect()] { answer(result); });
    });
  });
}

// As on a file system: a temporary file, then its name, then a sync of the folder.
Result<bool> StoreWorkers::write(const std::string& key, const Buffers& contents, bool replace) {
  return call<bool>([&](const Answer<bool>& answer) {
    const Parts parts{home_of(key)};
    std::string temporary = fmt::format("{}/.tmp-{:x}", folder_of(key), random_.next());
    if (home_of(temporary) != kCatalog) temporary = name_on_shard(temporary + ".new", parts.front());
    running_->written->insert({key, temporary});
    const Duration began = running_->began;
    next_stage(parts, answer, [=, this, bytes = join(contents)] {
      if (files_.full || files_.part(parts.front()).full)
        return answer(fail(Code::kNoSpace, "the store is full"));
      if (files_.flaky && random_.chance(0.1)) {  // A request that timed out may land all the same.
        process_.scheduler.after(random_.around(1ms, 5s), [=, this] {
          process_.scheduler.count("write_landed_after_its_error");
          files_.show(key, bytes, replace);
        });
        return answer(fail(Code::kTimeout, "the store does not answer"));
      }
      files_.show(temporary, {}, true, &process_);
      next_stage(parts, answer, [=, this] {
        if (!files_.has(temporary)) return answer(fail(Code::kUnavailable, "the temporary file is gone"));
        invariant(files_.remove(temporary).has_value(), "removing cannot fail");
        if (!files_.fits(key, bytes.size())) return answer(fail(Code::kNoSpace, "the store is full"));
        process_.scheduler.trace("{} writes {}", process_.site.name, key);
        const bool created = files_.show(key, bytes, replace, &process_);
        if (created) files_.on_change(key, began);
        next_stage(parts, answer,
                   [=, this] { answer(files_.sync_as_writer(key).map([created] { return created; })); });
      });
    });
  });
}

Result<> StoreWorkers::put(const std::string& key, const Buffers& contents) {
  return write(key, contents, true).map([](bool /*created*/) {});
}

Result<bool> StoreWorkers::create(const std::string& key, const Buffers& contents) {
  return write(key, contents, false);
}

Result<Buffer> StoreWorkers::read(const std::string& key, uint64_t offset, uint64_t size) {
  return call_once<Buffer>({home_of(key)}, [=, this] {
    return is_forgotten(home_of(key)) ? fail(Code::kNotFound, "{} is lost", key)
                                      : files_.read(key, offset, size);
  });
}

Result<std::vector<StoreEntry>> StoreWorkers::list(const std::string& folder) {
  const Parts parts = parts_with(folder);
  return call_once<std::vector<StoreEntry>>(parts, [=, this] { return list_now(parts, folder); });
}

Result<> StoreWorkers::remove(const std::string& key) {
  return call_once<void>({home_of(key)}, [=, this, began = running_->began] {
    process_.scheduler.trace("{} removes {}", process_.site.name, key);
    if (files_.has(key)) files_.on_change(key, began);
    return files_.remove(key);
  });
}

Result<> StoreWorkers::sync(const std::string& folder) {
  return call_once<void>(parts_with(folder), [=, this] { return files_.sync(folder); });
}

Result<bool> StoreWorkers::confirm(const std::string& key) {
  return call_once<bool>({home_of(key)},
                         [=, this] { return !is_forgotten(home_of(key)) && files_.is_durable(key); });
}

std::vector<ShardInfo> StoreWorkers::known() const { return running_->table; }

Result<> StoreWorkers::refresh() {
  const Result<std::vector<ShardState>> read = call_once<std::vector<ShardState>>({kCatalog}, [this] {
    std::ranges::transform(files_.shards, states_.begin(), &Files::Part::state);
    return states_;
  });
  return read.map([this](const std::vector<ShardState>& states) {
    for (ShardInfo& shard : running_->table) shard.state = states[shard.id];
  });
}

// A process that has not heard of a retirement still asks that shard.
ShardId StoreWorkers::asked_for(ShardId shard) const {
  const bool is_retired = shard != kCatalog && running_->table[shard].state == ShardState::kRetired;
  return is_retired ? files_.stand_in_for(shard) : shard;
}

Result<ShardProbe> StoreWorkers::probe(ShardId shard) {
  return call_once<ShardProbe>({asked_for(shard)}, [=, this] {
    return is_forgotten(shard) ? fail(Code::kNotFound, "the shard is forgotten") : Result<ShardProbe>();
  });
}

Result<std::vector<StoreEntry>> StoreWorkers::list_on(ShardId shard, const std::string& folder) {
  return call_once<std::vector<StoreEntry>>(
      {asked_for(shard)}, [=, this] { return list_now({files_.stand_in_for(shard)}, folder); });
}

Result<> StoreWorkers::sync_on(ShardId shard, const std::string& folder) {
  return call_once<void>({asked_for(shard)}, [=, this] { return files_.sync(folder); });
}

StoreWorkers::Parts StoreWorkers::parts_with(const std::string& folder) const {
  Parts parts{kCatalog};
  for (ShardId id = 0; id < files_.shards.size() && home_of(folder + '/') != kCatalog; ++id)
    parts.push_back(files_.stand_in_for(id));
  return parts;
}

bool StoreWorkers::is_forgotten(ShardId shard) const {
  return shard != kCatalog && files_.shards[shard].state == ShardState::kForgotten;
}

Result<std::vector<StoreEntry>> StoreWorkers::list_now(const Parts& parts, const std::string& folder) const {
  return files_.list(folder).map([&](std::vector<StoreEntry> entries) {
    std::erase_if(entries, [&](const StoreEntry& entry) {
      const ShardId home = home_of(folder + '/' + entry.name);
      return !entry.is_folder && (is_forgotten(home) || std::ranges::count(parts, home) == 0);
    });
    return entries;
  });
}

}  // namespace tp::sim
