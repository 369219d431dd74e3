// Usage: transport_bench LINKS PAYLOAD_BYTES SECONDS
// One thread sends over loopback, eight frames a link at a time; another checksums and answers each frame.
#include <malloc.h>
#include <sys/resource.h>

#include <thread>

#include "common/base/digest.hpp"
#include "common/net/event_loop.hpp"

namespace tp {
namespace {

constexpr int kWindow = 8;
constexpr size_t kSourceBytes = size_t{256} << 20;  // Larger than the caches, as a simulation's field is.

struct Side : Network::Handler {
  void on_frame(LinkId link, const Principal& /*peer*/, Frame frame) override { react(link, frame); }
  void on_closed(LinkId /*link*/, const Error& why) override { broken_invariant(why.message.c_str()); }

  void run() {
    network->set_handler(this);
    loop->run();
    getrusage(RUSAGE_THREAD, &usage);
  }

  void report(const char* name, size_t frames, double gigabytes) const {
    const double cpu = static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                       1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
    fmt::print("{}: {:.3f} CPU-s/GB, {:.1f} us and {:.2f} sleeps a frame; ", name, cpu / gigabytes,
               1e6 * cpu / frames, static_cast<double>(usage.ru_nvcsw) / frames);
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create();
  std::unique_ptr<Network> network;
  std::function<void(LinkId, const Frame&)> react;
  rusage usage{};
};

void bench(size_t links, size_t payload_bytes, double seconds) {
  const Key key = random_key();
  Side receiver;
  EventLoop::Listening listening = receiver.loop->listen("127.0.0.1:0", key).value();
  receiver.network = std::move(listening.network);
  receiver.react = [&](LinkId link, const Frame& frame) {
    receiver.network->send(link, {.call = checksum(join(frame.payload).span())});
  };

  const Buffer source(std::string(kSourceBytes, 'x'));
  Side sender;
  sender.network = sender.loop->client_network({"", key});
  size_t frames = 0;
  Instant end;
  sender.react = [&](LinkId link, const Frame& /*answer*/) {
    if (sender.loop->now() > end) return;
    const size_t offset = ++frames % (kSourceBytes / payload_bytes) * payload_bytes;
    sender.network->send(link,
                         {.head = source.slice(0, 40), .payload = {source.slice(offset, payload_bytes)}});
  };

  const size_t heap_before = mallinfo2().uordblks;
  std::thread receiving([&] { receiver.run(); });
  std::thread([&] {
    end = sender.loop->now() + from_seconds(seconds);
    for (size_t i = 0; i < links; ++i) {
      const LinkId link = sender.network->connect(fmt::format("127.0.0.1:{}", listening.port));
      for (int frame = 0; frame < kWindow; ++frame) sender.react(link, {});
    }
    sender.loop->at(end + 500ms, [&] { sender.loop->stop(); });
    sender.run();
  }).join();
  receiver.loop->stop();
  receiving.join();

  const double gigabytes = 1e-9 * static_cast<double>(frames * payload_bytes);
  fmt::print("{:.2f} GB/s, {:.0f} frames/s; ", gigabytes / seconds, frames / seconds);
  receiver.report("receiver", frames, gigabytes);
  sender.report("sender", frames, gigabytes);
  fmt::print("{} heap bytes for each idle end\n", (mallinfo2().uordblks - heap_before) / (2 * links));
}

}  // namespace
}  // namespace tp

int main(int argc, char** argv) {
  tp::invariant(argc == 4, "the arguments are LINKS PAYLOAD_BYTES SECONDS");
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // As in a helper.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  tp::bench(std::stoul(argv[1]), std::stoul(argv[2]), std::stod(argv[3]));
}
