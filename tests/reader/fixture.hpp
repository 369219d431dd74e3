#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <filesystem>
#include <set>

#include "common/store/keys.hpp"
#include "common/store/open.hpp"
#include "run_writer.hpp"

namespace tp::testing {

// Counts the bytes read, and fails every change once `changes_left` are used up, as a crash would end them.
class WatchedStore : public Store {
 public:
  explicit WatchedStore(const std::string& folder) : inner_(std::move(open_store(folder).value())) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return allow_write(key).and_then([&] { return inner_->put(key, contents); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return allow_write(key).and_then([&] { return inner_->create(key, contents); });
  }
  Result<> remove(const std::string& key) override {
    return allow().and_then([&] { return inner_->remove(key); });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    ++requests;
    if (key.ends_with("/declaration")) ++looks_at_declarations;
    Result<Buffer> bytes = inner_->read(key, offset, size);
    if (bytes) bytes_read += bytes->size();
    return bytes;
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    ++requests;
    return inner_->list(folder).map([&](std::vector<StoreEntry> entries) {
      std::erase_if(entries, [&](const StoreEntry& entry) {
        return !entry.is_folder && unlisted.contains(entry.name);
      });
      entries_listed += entries.size();
      return entries;
    });
  }
  Result<> sync(const std::string& folder) override { return inner_->sync(folder); }

  std::atomic<uint64_t> bytes_read = 0;
  std::atomic<uint64_t> requests = 0;               // Reads and listings.
  std::atomic<uint64_t> looks_at_declarations = 0;  // Among those. An absence counts only after one.
  std::atomic<uint64_t> entries_listed = 0;
  int64_t changes_left = INT64_MAX;
  bool full = false;
  std::string full_for;  // One key.
  bool has_room_for_folders = true;
  std::set<std::string> unlisted;  // Names of files.

 private:
  Result<> allow_write(const std::string& key) {
    const bool fits =
        !full && key != full_for && (has_room_for_folders || !inner_->list(folder_of(key)).value().empty());
    return fits ? allow() : fail(Code::kNoSpace, "full");
  }
  Result<> allow() {
    if (changes_left-- <= 0) return fail(Code::kUnavailable, "crashed");
    return {};
  }

  std::unique_ptr<Store> inner_;
};

template <class T>
std::optional<Code> code_of(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class WithStore : public ::testing::Test {
 protected:
  static std::filesystem::path new_folder() {
    std::string name = ::testing::TempDir() + "reader-XXXXXX";
    invariant(mkdtemp(name.data()) != nullptr, "a temporary folder can be made");
    return name;
  }
  ~WithStore() override { std::filesystem::remove_all(folder); }

  // Steps first_step, first_step + 10, ... of one small field "f" in four blocks.
  RunWriter small_run(const std::string& run, int64_t first_step, StepIndex published, uint64_t sequence = 1,
                      RunUid uid = RunUid::kUnknown) {
    RunWriter writer(*store,
                     {{"sim", run, uid}, first_step, 10, {{.name = "f", .shape = {3, 5, 10}, .blocks = 4}}},
                     sequence);
    for (StepIndex step = 0; step < published; ++step) writer.publish(step, static_cast<int64_t>(step));
    return writer;
  }

  // Of a small_run().
  static Result<> read_whole(const tp::Run& run, int64_t number) {
    return run.step(number).and_then([](const Step& step) {
      return step.read(**step.field("f"), Box{{}, {3, 5, 10}}, FreshBuffer(600).bytes);
    });
  }

  std::filesystem::path folder = new_folder();
  std::shared_ptr<WatchedStore> store = std::make_shared<WatchedStore>(folder);
  Reader reader{store};
};

}  // namespace tp::testing
