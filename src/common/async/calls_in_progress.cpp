#include "common/async/calls_in_progress.hpp"

namespace tp {

class CallsInProgress::Share {
 public:
  Share(Count on_link, Count in_all, size_t calls)
      : on_link_(std::move(on_link)), in_all_(std::move(in_all)), calls_(calls) {
    *on_link_ += calls_;
    *in_all_ += calls_;
  }
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;
  ~Share() {
    *on_link_ -= calls_;
    *in_all_ -= calls_;
  }

 private:
  Count on_link_;
  Count in_all_;
  size_t calls_;
};

Result<CallsInProgress::Place> CallsInProgress::admit(LinkId link, size_t head_bytes, bool is_ranks) {
  Count& on_link = on_link_[link];
  if (!on_link) on_link = std::make_shared<std::atomic<size_t>>(0);
  if (*on_link >= kMostOnALink)
    return fail(Code::kUnavailable, "this connection is at its limit of {} calls in progress", kMostOnALink);
  if (is_ranks && *in_all_ >= kMostInAll)
    return fail(Code::kUnavailable, "the helper is at its limit of {} calls in progress", kMostInAll);
  return std::make_shared<Share>(on_link, in_all_, 1 + head_bytes / kBytesOfACall);
}

}  // namespace tp
