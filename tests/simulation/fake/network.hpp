// Links behave as TCP does: a cut holds frames back, and breaks the link if it lasts. A storm also loses,
// repeats and reorders them. Neither touches a local link.
#pragma once

#include <list>
#include <set>

#include "common/env/network.hpp"
#include "fake/process.hpp"

namespace tp::sim {

class Endpoint;

struct Storm {
  double loss = 0;
  double repeats = 0;
  double delays = 0;
  double resets = 0;
  Duration longest_delay = 1s;
  std::set<uint16_t> only;  // The requests that it strikes, with their answers. All if it is empty.
};

class Fabric {
 public:
  using Cut = std::function<bool(const Site& from, const Site& to)>;

  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Takes the address over from whoever had it.
  void listen(const Address& address, Endpoint& endpoint) { listeners_[address] = &endpoint; }
  Undo cut(Cut cut);
  Undo raise(const Storm& storm);

  // `to` is null if nobody has ever listened at the address.
  std::vector<std::function<void(const Site& from, const Site* to, const Frame& request)>> on_request;
  std::vector<std::function<void(const Site& from, const Frame& request, const Frame& reply)>> on_reply;
  // Those two see no local link. This sees every frame on one.
  std::vector<std::function<void(const Site& from, const Frame& frame)>> on_local;

 private:
  friend class Endpoint;
  struct Packet {
    enum class Kind : uint8_t { kOpen, kFrame, kClose } kind = Kind::kOpen;
    Frame frame;
  };
  // One end of a link, and the packets on their way from it.
  struct End {
    Endpoint* owner = nullptr;
    bool open = true;
    bool is_reached = false;    // By the other end's connect.
    bool is_connected = false;  // And that has been answered.
    bool losing = false;        // Its process died with these frames unsent.
    Duration last_arrival{0};
    Duration last_delivery{0};
    Duration expedited_until{0};
    std::list<Packet> unsent;  // For want of room on a narrow link.
    std::vector<Packet> held;
    std::map<uint64_t, Frame> requests;  // That it has not answered, by call. Without payloads.
  };

  // A link's ends have the ids 2n and 2n + 1.
  End& end(LinkId link) { return ends_.at(link - 2); }
  bool is_local(LinkId link);
  LinkId connect(Endpoint& from, const Address& address);
  bool is_connecting(LinkId link);
  bool is_stuck(LinkId link, Duration time);
  void send(LinkId link, Frame frame);
  void observe(LinkId link, const Frame& frame);
  void close(LinkId link);
  void launch(LinkId link, Packet packet);
  void transmit(LinkId link, Duration pause);
  std::optional<Duration> queue_on_wire(LinkId link, const Frame& frame);
  Duration latency(LinkId link, const Frame& frame);
  bool is_cut(LinkId link);
  void arrive(LinkId link, Packet packet);
  void retransmit(LinkId link, Duration pause);
  void deliver(LinkId to, Packet packet);
  void reset(LinkId link);

  Scheduler& scheduler_;
  std::map<Address, Endpoint*> listeners_;
  std::deque<End> ends_;
  std::list<Cut> cuts_;
  std::list<Storm> storms_;
};

class Endpoint final : public Network {
 public:
  enum class Reach : uint8_t { kAnywhere, kLocal };

  Endpoint(Fabric& fabric, Process& process, Principal principal = {}, Reach reach = Reach::kAnywhere)
      : fabric_(fabric), process_(process), principal_(std::move(principal)), reach_(reach) {}

  void set_handler(Handler* handler) override { handler_ = handler; }
  LinkId connect(const Address& address) override { return fabric_.connect(*this, address); }
  bool is_connecting(LinkId link) override { return fabric_.is_connecting(link); }
  bool is_stuck(LinkId link, Duration time) override { return fabric_.is_stuck(link, time); }
  void send(LinkId link, Frame frame) override { fabric_.send(link, std::move(frame)); }
  void expedite(LinkId link) override { fabric_.end(link).expedited_until = process_.scheduler.now() + 2s; }
  void close(LinkId link) override { fabric_.close(link); }
  // What the kernel does when the process ends.
  void close_all();

 private:
  friend class Fabric;
  Fabric& fabric_;
  Process& process_;
  Principal principal_;
  Reach reach_;
  Handler* handler_ = nullptr;
  std::vector<LinkId> links_;
};

}  // namespace tp::sim
