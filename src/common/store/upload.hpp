// A file's writer may have its first bytes long before its last, and the store is idle meanwhile. So the
// start of a file can be sent ahead, by Store::send_ahead(). That makes nothing visible or safe. It only
// leaves less for the put() of the whole file, which works as well if the upload has failed or is not used.
#pragma once

#include <algorithm>
#include <utility>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp {

// Every store takes so much in one call. S3 takes no smaller part, but for a file's last.
constexpr uint64_t kLeastUploadBytes = uint64_t{5} << 20;
// Starts the name under which a folder shows an upload.
constexpr std::string_view kUploadPrefix = ".tmp-pack-ahead-";

// What a store has of a file so far. For one thread at a time.
class Upload {
 public:
  explicit Upload(std::string key) : key_(std::move(key)) {}
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;
  virtual ~Upload() = default;

  // Takes it out of the store, unless it has become the file. It blocks. Call it last, in any case, and again
  // if it fails.
  virtual Result<> discard() = 0;

  // What the next call must add at least, to be taken and to be worth its cost.
  [[nodiscard]] virtual uint64_t least_growth() const { return kLeastUploadBytes; }
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] bool is_start_of(const std::string& key, const Buffers& contents) const {
    const auto is_same = [](ByteSpan sent, const Buffer& piece) {
      return sent.data() == piece.data() && sent.size() == piece.size();
    };
    return key == key_ && sent_.size() <= contents.size() &&
           std::equal(sent_.begin(), sent_.end(), contents.begin(), is_same);
  }
  void note_sent(const Buffers& start) {
    sent_.resize(start.size());
    std::ranges::transform(start, sent_.begin(), &Buffer::span);
    size_ = total_size(start);
  }

  // While this exists, this thread's put() of the upload's file goes on from it, through whatever stands in
  // front of the store. `upload` may be null.
  class Offer {
   public:
    explicit Offer(Upload* upload) { offered = upload; }
    Offer(const Offer&) = delete;
    Offer& operator=(const Offer&) = delete;
    ~Offer() { offered = nullptr; }
  };

  // For a store's put(). It gives an upload only once.
  template <class Kind>
  static Kind* take_offered(const std::string& key, const Buffers& contents) {
    if (offered == nullptr || !offered->is_start_of(key, contents)) return nullptr;
    return dynamic_cast<Kind*>(std::exchange(offered, nullptr));
  }

 private:
  static inline thread_local Upload* offered = nullptr;

  std::string key_;
  std::vector<ByteSpan> sent_;  // Only to be compared: the caller keeps the bytes.
  uint64_t size_ = 0;
};

}  // namespace tp
