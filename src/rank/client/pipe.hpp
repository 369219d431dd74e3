// A link within one process, between a rank and its private uplink.
#pragma once

#include "common/env/loop.hpp"
#include "common/env/network.hpp"

namespace tp {

class Pipe {
 public:
  explicit Pipe(Loop& loop) : near_(std::make_shared<End>(loop)), far_(std::make_shared<End>(loop)) {
    near_->other = far_;
    far_->other = near_;
  }

  Network& near() { return *near_; }
  Network& far() { return *far_; }

 private:
  struct End final : Network {
    static constexpr LinkId kLink = 1;
    explicit End(Loop& owner) : loop(owner) {}
    void set_handler(Handler* given) override { handler = given; }
    LinkId connect(const Address& /*address*/) override { return kLink; }
    void close(LinkId /*link*/) override {}
    void send(LinkId /*link*/, Frame frame) override {
      frame.payload = {join(frame.payload).owned()};
      loop.post([to = other, frame = std::move(frame)]() mutable {
        if (const auto end = to.lock(); end && end->handler != nullptr)
          end->handler->on_frame(kLink, {}, std::move(frame));
      });
    }

    Loop& loop;
    Handler* handler = nullptr;
    std::weak_ptr<End> other;
  };

  std::shared_ptr<End> near_;
  std::shared_ptr<End> far_;
};

}  // namespace tp
