// A real Placer, whose helpers say only what a test has them say.
#pragma once

#include <gmock/gmock.h>

#include "common/place/placer.hpp"
#include "support/manual_loop.hpp"

namespace tp::test {

class ScriptedPool : public testing::Test, private Network {
 protected:
  struct Offer {
    Address to;
    OfferPiece piece;
    Caller caller;
  };

  explicit ScriptedPool(bool has_neighbours = false) : has_neighbours_(has_neighbours) {}

  virtual void on_frame(const Address& /*to*/, const Frame& /*frame*/, const Caller& /*caller*/) {}
  void start_helpers(const std::vector<Address>& helpers) {
    View view{1, {}};
    for (const Address& helper : helpers) view.helpers.push_back({helper, 0});
    routes.adopt(std::move(view));
  }
  // A helper in each.
  void start_domains(uint32_t count) {
    View view{2, {}};
    for (uint32_t domain = 0; domain < count; ++domain)
      view.helpers.push_back({std::to_string(domain), domain});
    routes.adopt(std::move(view));
  }

 private:
  // Hands a helper's answers to the sender.
  struct Back final : Network {
    void set_handler(Handler* /*handler*/) override {}
    LinkId connect(const Address& /*address*/) override { return 0; }
    void send(LinkId link, Frame frame) override { sender->on_frame(link, {}, std::move(frame)); }
    void close(LinkId /*link*/) override {}
    Handler* sender = nullptr;
  };

  void set_handler(Handler* handler) override { back_.sender = handler; }
  LinkId connect(const Address& address) override {
    links_.push_back(address);
    return links_.size();
  }
  void send(LinkId link, Frame frame) override {
    on_frame(links_.at(link - 1), frame, Caller(back_, link, frame.call, {}, {}));
    if (frame.type != OfferPiece::kType) return;
    offers.push_back({links_.at(link - 1), deserialize<OfferPiece>(frame.head.span()).value(),
                      Caller(back_, link, frame.call, {}, {})});
  }
  void close(LinkId /*link*/) override {}
  [[nodiscard]] bool is_connecting(LinkId /*link*/) override { return machines_are_dark; }

  bool has_neighbours_;
  Back back_;
  std::vector<Address> links_;

 protected:
  bool machines_are_dark = false;
  std::deque<Offer> offers;
  ManualLoop loop;
  Rpc rpc{loop, *this};
  Peers peers{rpc};
  Routes routes{1};
  Placer placer{loop,           rpc, peers, routes, {[] {}, [](auto&&...) {}, [] {}, [](auto&&...) {}},
                has_neighbours_};
};

}  // namespace tp::test
