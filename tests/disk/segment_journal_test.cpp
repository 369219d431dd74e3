#include "helper/disk/segment_journal.hpp"

#include <fcntl.h>

#include <atomic>
#include <fstream>
#include <sstream>

#include "common/format/envelope.hpp"
#include "helper/disk/catalog.hpp"
#include "net/real_loop.hpp"

namespace {
std::atomic<int> sync_error = 0;
std::atomic<int> write_error = 0;
std::atomic<int> syncs = 0;
std::atomic<bool> syncs_hang = false;
std::atomic<off_t> unreadable_byte = -1;
std::atomic<bool> refuse_direct_writes = false;
}  // namespace

extern "C" {
int __real_fdatasync(int file);
ssize_t __real_pwrite(int file, const void* bytes, size_t size, off_t offset);
ssize_t __real_pread(int file, void* bytes, size_t size, off_t offset);

ssize_t __wrap_pread(int file, void* bytes, size_t size, off_t offset) {
  errno = EIO;
  if (unreadable_byte >= offset && unreadable_byte < offset + static_cast<off_t>(size)) return -1;
  return __real_pread(file, bytes, size, offset);
}

int __wrap_fdatasync(int file) {
  const int error = sync_error;
  ++syncs;
  syncs_hang.wait(true);
  errno = error;
  return errno != 0 ? -1 : __real_fdatasync(file);
}

// A failing disk takes one page of a write, and then no more.
ssize_t __wrap_pwrite(int file, const void* bytes, size_t size, off_t offset) {
  errno = EINVAL;
  if (refuse_direct_writes && (fcntl(file, F_GETFL) & O_DIRECT) != 0) return -1;
  if (write_error == 0) return __real_pwrite(file, bytes, size, offset);
  __real_pwrite(file, bytes, 4096, offset);
  errno = write_error;
  return -1;
}
}

namespace tp {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Id = Journal::EntryId;

constexpr uint64_t kSegmentBytes = 1 << 20;

class SegmentJournalTest : public RealLoopTest {
 protected:
  void reopen() {
    journal.reset();
    journal = open_segment_journal(*loop, folder, kSegmentBytes).value();
  }

  // Starts again from the files as they are now, with no clean stop.
  void crash() {
    const fs::path image = folder.string() + "+";
    fs::create_directory(image);
    std::error_code deleted_meanwhile;
    for (const fs::path& file : files()) fs::copy(file, image, deleted_meanwhile);
    folder = image;
    reopen();
  }

  Result<Id> append(const std::string& text) {
    const Buffer bytes(text);
    const Buffers pieces{bytes.slice(0, text.size() / 3),
                         bytes.slice(text.size() / 3, text.size() - text.size() / 3)};
    return await<Result<Id>>([&](auto done) { journal->append(pieces, done); });
  }

  Result<Buffer> read(Id entry) {
    return await<Result<Buffer>>([&](auto done) { journal->read(entry, done); });
  }

  std::vector<std::string> recovered() {
    std::vector<std::string> texts;
    for (const Id entry : journal->recovered()) texts.emplace_back(read(entry).value().text());
    return texts;
  }

  std::vector<fs::path> files() { return {fs::directory_iterator(folder), fs::directory_iterator()}; }

  std::string contents() { return (std::stringstream() << std::ifstream(files().at(0)).rdbuf()).str(); }
  void overwrite(const std::string& bytes) { std::ofstream(files().at(0)) << bytes; }

  void SetUp() override { reopen(); }

  ScratchFolder scratch;
  fs::path folder = scratch.path / "deep" / "journal";
  std::unique_ptr<Journal> journal;
};

TEST_F(SegmentJournalTest, KeepsEntriesOfEverySizeInOrder) {
  std::vector<std::string> texts;
  for (const size_t size : {0, 1, 100, 4064, 4065, 700'000, 700'000, (2 << 20) - 32, 5 << 20, 100}) {
    texts.push_back(noise(size, texts.size()));
    EXPECT_TRUE(read(append(texts.back()).value()).value().text() == texts.back()) << size;
  }
  crash();
  EXPECT_TRUE(recovered() == texts);
  texts.emplace_back("after the crash");
  ASSERT_TRUE(append(texts.back()));
  reopen();
  EXPECT_TRUE(recovered() == texts);
}

TEST_F(SegmentJournalTest, WorksInMemoryFileSystems) {
  const ScratchFolder memory("/dev/shm");
  folder = memory.path;
  reopen();
  ASSERT_TRUE(append("vote"));
  reopen();
  EXPECT_THAT(recovered(), ElementsAre("vote"));
}

TEST_F(SegmentJournalTest, WorksWhereDirectWritesAreRefused) {
  refuse_direct_writes = true;
  EXPECT_TRUE(append("vote"));
  refuse_direct_writes = false;
  reopen();
  EXPECT_THAT(recovered(), ElementsAre("vote"));
}

TEST_F(SegmentJournalTest, AppendsShareSyncsAndCompleteInOrder) {
  std::vector<int> order;
  const int before = syncs;
  for (int i = 0; i < 5000; ++i) {
    journal->append({Buffer(std::to_string(i))},
                    [&, i](const Result<Id>& id) { order.push_back(id ? i : -1); });
  }
  ASSERT_TRUE(run_until([&] { return order.size() == 5000; }));
  for (int i = 0; i < 5000; ++i) ASSERT_EQ(order[i], i);
  EXPECT_LT(syncs - before, 5000);
}

TEST_F(SegmentJournalTest, ABatchTakesOneSyncAndAnEmptyOneWaitsItsTurn) {
  const int before = syncs;
  std::vector<size_t> sizes;
  const auto note = [&](const Result<Journal::EntryIds>& ids) { sizes.push_back(ids.value().size()); };
  journal->append_all(std::vector<Buffers>(1000, {Buffer("entry")}), note);
  journal->append_all({}, note);
  ASSERT_TRUE(run_until([&] { return sizes.size() == 2; }));
  EXPECT_THAT(sizes, ElementsAre(1000, 0));
  EXPECT_EQ(syncs - before, 1);
}

TEST_F(SegmentJournalTest, WritesGoOnDuringASyncAndFailWithItIfTheyShareItsFile) {
  std::vector<bool> outcomes;
  const auto note = [&](const Result<Id>& id) { outcomes.push_back(id.has_value()); };
  const int before = syncs;
  syncs_hang = true;
  sync_error = EIO;
  journal->append({Buffer("first")}, note);
  EXPECT_TRUE(run_until([&] { return syncs > before; }));
  sync_error = 0;
  journal->append_all(std::vector<Buffers>(12, {Buffer(noise(300'000))}),
                      [&](const Result<Journal::EntryIds>& ids) { outcomes.push_back(ids.has_value()); });
  EXPECT_TRUE(run_until([&] { return files().size() == 4; }));
  syncs_hang = false;
  syncs_hang.notify_all();
  ASSERT_TRUE(run_until([&] { return outcomes.size() == 2; }));
  EXPECT_THAT(outcomes, ElementsAre(false, false));
  EXPECT_EQ(journal->footprint(), 0);
  EXPECT_TRUE(append("after"));
}

TEST_F(SegmentJournalTest, ASmallEntryCountsAsTheSegmentThatItKeeps) {
  std::vector<Id> small;
  for (int i = 0; i < 5; ++i) {
    small.push_back(append("small").value());
    journal->release(append(noise(kSegmentBytes - 8192)).value());
  }
  EXPECT_GE(journal->footprint(), 3 * kSegmentBytes);
  for (const Id entry : small) journal->release(entry);
  EXPECT_EQ(journal->footprint(), 0);
}

TEST_F(SegmentJournalTest, EntriesOfJustOverHalfASegmentCountAsWhatTheyTake) {
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(append(noise(kSegmentBytes / 2 + 100)));
  uint64_t taken = 0;
  for (const fs::path& file : files()) taken += fs::file_size(file);
  EXPECT_GE(journal->footprint(), taken);
  EXPECT_LE(journal->footprint(), taken + kSegmentBytes);
  reopen();
  EXPECT_EQ(journal->footprint(), taken);
}

TEST_F(SegmentJournalTest, APageThatCannotBeReadCostsOnlyItsEntryAndOnlyForNow) {
  for (const char* text : {"first", "second", "third"}) ASSERT_TRUE(append(text));
  unreadable_byte = disk::kPageBytes;
  reopen();
  unreadable_byte = -1;
  EXPECT_EQ(journal->recovered().size(), 2);
  for (const Id entry : journal->recovered()) journal->release(entry);
  reopen();
  EXPECT_EQ(journal->recovered().size(), 3);
}

TEST_F(SegmentJournalTest, AJournalOfWhichNothingCanBeReadIsNotTakenForAnEmptyOne) {
  ASSERT_TRUE(append("only"));
  journal.reset();
  unreadable_byte = 0;
  EXPECT_FALSE(open_segment_journal(*loop, folder, kSegmentBytes));
  unreadable_byte = -1;
  reopen();
  EXPECT_EQ(journal->recovered().size(), 1);
}

TEST_F(SegmentJournalTest, DamageToAnyByteCostsAtMostThatEntry) {
  for (const char* text : {"first", "second", "third"}) ASSERT_TRUE(append(text));
  journal.reset();
  const std::string sound = contents();
  const size_t second = sound.find("second");
  for (size_t at = second - disk::kEntryHeaderBytes; at < second + 6; ++at) {
    std::string damaged = sound;
    damaged[at] ^= 0x10;
    overwrite(damaged);
    reopen();
    EXPECT_THAT(recovered(), ElementsAre("first", "third")) << at;
  }
}

TEST_F(SegmentJournalTest, SurvivesATornTail) {
  ASSERT_TRUE(append("whole"));
  ASSERT_TRUE(append(noise(10'000)));
  journal.reset();
  for (const size_t size : {14'000, 8192, 4096 + 32, 4096 + 7}) {
    fs::resize_file(files().at(0), size);
    reopen();
    EXPECT_THAT(recovered(), ElementsAre("whole"));
  }
}

TEST_F(SegmentJournalTest, AnEntryInsideADamagedEntryIsNotRecovered) {
  ASSERT_TRUE(append("inner"));
  ASSERT_TRUE(append(contents().substr(0, 64) + "outer"));
  journal.reset();
  std::string bytes = contents();
  bytes[bytes.find("outer")] = 'X';
  overwrite(bytes);
  reopen();
  EXPECT_THAT(recovered(), ElementsAre("inner"));
}

TEST_F(SegmentJournalTest, ReadReportsDamage) {
  const Id entry = append("fragile").value();
  std::string bytes = contents();
  bytes[bytes.find("fragile")] = 'X';
  overwrite(bytes);
  EXPECT_EQ(read(entry).error().code, Code::kCorrupt);
}

TEST_F(SegmentJournalTest, RecyclingKeepsLiveEntriesAndManglesNone) {
  std::mt19937_64 random(7);
  std::map<Id, std::string> live;
  std::set<std::string> ever;
  for (uint64_t i = 0; i < 300; ++i) {
    const std::string text = noise(8 + random() % 200'000, i);
    ever.insert(live[append(text).value()] = text);
    while (live.size() > random() % 12) {
      journal->release(live.extract(std::next(live.begin(), random() % live.size())).key());
    }
  }
  EXPECT_TRUE(run_until([&] { return files().size() <= live.size() + 1 + disk::Catalog::kMaxSpares; }));
  crash();
  const std::vector<std::string> found = recovered();
  for (const std::string& text : found) EXPECT_TRUE(ever.contains(text));
  for (const auto& [entry, text] : live) EXPECT_EQ(std::ranges::count(found, text), 1);
}

TEST_F(SegmentJournalTest, StaysSmallWhileEntriesAreReleasedAndLeavesNothing) {
  for (int i = 0; i < 30; ++i) journal->release(append(noise(100'000)).value());
  ASSERT_EQ(files().size(), 1);
  EXPECT_LT(fs::file_size(files()[0]), 200'000);
  journal.reset();
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(SegmentJournalTest, AnEntryLargerThanASegmentFreesItsRoomThoughNoneFollows) {
  journal->release(append(noise(2 * kSegmentBytes)).value());
  EXPECT_TRUE(run_until([&] { return files().empty(); }));
}

TEST_F(SegmentJournalTest, AReadOutlastsItsEntrysRelease) {
  for (uint64_t i = 0; i < 20; ++i) {
    const std::string text = noise(50'000, i);
    const Id entry = append(text).value();
    const auto bytes = await<Result<Buffer>>([&](auto done) {
      journal->read(entry, done);
      journal->release(entry);
      journal->append({Buffer("over it")}, [&](const Result<Id>& next) { journal->release(next.value()); });
    });
    EXPECT_TRUE(bytes.value().text() == text);
    EXPECT_EQ(read(entry).error().code, Code::kNotFound);
  }
}

TEST_F(SegmentJournalTest, FailsWhileTheDiskDoesAndWorksAfterwards) {
  std::vector<std::string> saved;
  for (auto [fault, number] : {std::pair(&sync_error, EIO), std::pair(&write_error, ENOSPC)}) {
    ASSERT_TRUE(append(saved.emplace_back(fmt::format("before {}", number))));
    *fault = number;
    for (int i = 0; i < 5; ++i) {
      const Result<Id> refused = append(noise(9000));
      ASSERT_FALSE(refused);
      EXPECT_EQ(refused.error().code, Code::kUnavailable);
      EXPECT_THAT(refused.error().message, HasSubstr(std::generic_category().message(number)));
    }
    *fault = 0;
    ASSERT_TRUE(append(saved.emplace_back(fmt::format("after {}", number))));
  }
  EXPECT_TRUE(run_until([&] { return files().size() == 3; }));
  crash();
  EXPECT_THAT(recovered(), testing::IsSupersetOf(saved));
}

TEST_F(SegmentJournalTest, AWriteToADeletedFileFails) {
  ASSERT_TRUE(append("first"));
  fs::remove(files().at(0));
  EXPECT_FALSE(append("to the deleted file"));
  ASSERT_TRUE(append("to a new one"));
  crash();
  EXPECT_THAT(recovered(), ElementsAre("to a new one"));
}

TEST_F(SegmentJournalTest, TakesNothingOnceItsFolderIsDeleted) {
  ASSERT_TRUE(append("first"));
  fs::remove_all(folder);
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(append("later"));
}

TEST_F(SegmentJournalTest, RefusesANewerVersionAndTouchesNothing) {
  ASSERT_TRUE(append("kept"));
  journal.reset();
  std::ofstream(folder / "0123456789abcdef.v2.seg") << "from the future";
  const auto refused = open_segment_journal(*loop, folder, kSegmentBytes);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Code::kCorrupt);
  EXPECT_THAT(refused.error().message, HasSubstr(".v2.seg"));
  EXPECT_EQ(files().size(), 2);
}

TEST_F(SegmentJournalTest, RefusesAnEntryOfALaterReleaseAndKeepsIt) {
  constexpr uint16_t kLater = 99;
  for (const auto& [kind, version] : {std::pair(FileKind::kRecord, kLater),
                                      {FileKind::kStripe, kLater},
                                      {FileKind::kLedgerCopy, kLater},
                                      {FileKind{kLater}, 1}}) {
    folder += "+";
    reopen();
    ASSERT_TRUE(append(std::string(wrap_bytes(FileKind::kRecord, "of this release").text())));
    reopen();
    ASSERT_TRUE(append(std::string(wrap_bytes(kind, "from the future", version).text())));
    journal.reset();
    for (int start = 0; start < 2; ++start) {
      const auto refused = open_segment_journal(*loop, folder, kSegmentBytes);
      ASSERT_FALSE(refused);
      EXPECT_THAT(refused.error().message, HasSubstr("the release that wrote it"));
    }
    EXPECT_EQ(files().size(), 2);
  }
}

TEST_F(SegmentJournalTest, RefusesAFolderInUse) {
  EXPECT_EQ(open_segment_journal(*loop, folder, kSegmentBytes).error().code, Code::kConflict);
}

TEST_F(SegmentJournalTest, NoCallbackFollowsDestruction) {
  int calls = 0;
  for (int i = 0; i < 100; ++i) {
    journal->append({Buffer("entry")}, [&](const Result<Id>& /*entry*/) {
      ++calls;
      journal.reset();
    });
  }
  ASSERT_TRUE(run_until([&] { return calls > 0; }));
  run_for(10ms);
  EXPECT_EQ(calls, 1);
}

}  // namespace
}  // namespace tp
