// An S3 server can lose its volume and regain it between any two requests, and one gateway of several can
// lack it. A write then succeeds on an empty disk, and no look at the store's marker before or after it
// tells.
//
// So one answer must show both. A witness is a copy of the marker that the server itself makes beside a file,
// which it can do only on the store's own volume. A file counts once one listing has shown it with a witness.
#pragma once

#include <deque>
#include <future>
#include <map>

#include "common/store/s3_client.hpp"

namespace tp {

// It asks for nothing unless the location `uses_witnesses`, and until it has seen the store's id.
// Thread-safe.
class Witness {
 public:
  // A witness of one file. It is made beside the file's write, and removed in the background.
  class Check {
   public:
    Check(Witness* owner, std::string key);
    ~Check();
    Check(const Check&) = delete;
    Check& operator=(const Check&) = delete;

    // `etag` is what the write got, or empty if it found a file there.
    Result<> end_write(const std::string& etag);
    // Nothing if the store's volume lacks the file. The tag is empty if the server lists none.
    Result<std::optional<std::string>> find_etag();

   private:
    Witness* owner_;  // Null if the file needs no witness.
    std::string key_;
    std::string own_;  // The key of the witness, unless it is one that a step's files share.
    std::future<Result<>> making_;
  };

  explicit Witness(S3Client& client) : client_(client) {}
  ~Witness();
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;

  Check begin_write(const std::string& key, uint64_t bytes);
  // For a file that has just been stored. If it is a run's declaration or pointer, it gets its witness in the
  // background, and is written again until it has one, since an opening must not take longer. Nothing is
  // saved in a run before its ledger's first link, so a write of a ledger waits for that.
  void see_to_name(const std::string& key, std::function<void()> write_again);
  // Call it before a removal, which such a write would undo.
  void await_name(const std::string& key);
  // For each answer that has a file's bytes. Fails for a file of a ledger that the store's volume lacks.
  Result<> note_read(const std::string& key, const S3Response& response);
  // As Store::confirm().
  Result<bool> confirm(const std::string& key);

 private:
  using Clock = std::chrono::steady_clock;
  struct Marker {
    std::string key;
    std::string id;
    std::string etag;
  };
  struct Read {
    std::string key;
    std::string etag;
    Clock::time_point when;
  };

  Marker marker();
  Result<> await_names(const std::function<bool(const std::string&)>& is_awaited);
  Result<> make(const std::string& witness);
  Result<bool> is_copy_of_marker(const std::string& witness, const std::string& etag);
  Result<std::optional<std::string>> look(const std::string& key, const std::string& prefix,
                                          const std::string& witness);
  void remove_later(std::string witness, std::future<Result<>> making);
  void note_shown(const std::string& key, const std::string& etag);
  std::optional<std::string> shown_etag(const std::string& key);

  S3Client& client_;
  std::mutex mutex_;
  Marker marker_;  // With the first id that was read.
  bool has_written_ = false;
  std::map<std::string, std::string> shown_;  // The tags of files that have lately been seen with a witness.
  std::deque<Read> manifests_read_;           // Lately.
  std::multimap<std::string, std::shared_future<Result<>>> names_;
  std::vector<std::future<void>> removals_;
};

}  // namespace tp
