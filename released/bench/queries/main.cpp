// Asks a gateway on this machine for cells over HTTPS, at a steady rate, and prints how long the answers took from when
// each query was due. bench/query_rates.py runs it.
//
//   query_load ADDRESS PORT CREDENTIALS point|mix|different RATE SECONDS CONNECTIONS THREADS X Y
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <deque>
#include <fstream>
#include <latch>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Load {
  sockaddr_in gateway{};
  SSL_CTX* tls = nullptr;
  std::string headers;
  std::string kind;
  double rate = 0;  ///< of each thread
  Seconds time{};
  int connections = 0;  ///< of each thread
  /// All cells within 2,560 of this one along each axis are active.
  long x = 0, y = 0;
};

void require(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "query_load: %s\n", what);
  std::_Exit(1);
}

long number_after(std::string_view head, std::string_view name) {
  const std::size_t at = head.find(name);
  return at == std::string_view::npos ? -1 : std::strtol(head.data() + at + name.size(), nullptr, 10);
}

struct Query {
  std::string target;
  long least_bytes = 0;
};

/// The forecasters' shares and sizes. In their mix, four places get 80% of the windows.
Query draw_query(const Load& load, std::mt19937& random) {
  const auto below = [&](long limit) { return long(random() % limit); };
  const long share = load.kind == "point" ? 0 : below(100);
  const long samples = share < 50 ? 1 : share < 80 ? 64 : 256;
  const long step = share < 92 ? 1 : 16;
  long x = below(3000) - 1600, y = below(3000) - 1600;
  if (load.kind == "mix" && below(5) > 0) x = below(2) * 2000 - 1100, y = below(2) * 2000 - 1100;
  if (step > 1) x = load.kind == "mix" ? -2048 : below(512) - 2304, y = load.kind == "mix" ? -2048 : below(512) - 2304;
  const std::string side = std::to_string(samples * step);
  return {"/v1/cells?x=" + std::to_string(load.x + x) + "&y=" + std::to_string(load.y + y) + "&width=" + side +
              "&height=" + side + "&step=" + std::to_string(step) + (samples > 1 ? "&format=npy" : ""),
          samples * samples * 16};
}

class Connection {
 public:
  /// Returns when it has had a first answer, since until then the gateway counts it as a stranger's.
  explicit Connection(const Load& load) : load_(load), socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    int yes = 1;
    ::setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    require(::connect(socket_, reinterpret_cast<const sockaddr*>(&load.gateway), sizeof load.gateway) == 0,
            "cannot connect");
    SSL_set_fd(tls_.get(), socket_);
    require(SSL_connect(tls_.get()) == 1, "the handshake failed");
    ask({"/v1/model"}, {});
    receive();
    ::ioctl(socket_, FIONBIO, &yes);
  }
  Connection(const Connection&) = delete;
  ~Connection() { ::close(socket_); }

  int socket() const { return socket_; }

  void ask(const Query& query, Clock::time_point due) {
    const std::string request = "GET " + query.target + " HTTP/1.1\r\n" + load_.headers + "\r\n";
    require(SSL_write(tls_.get(), request.data(), int(request.size())) > 0, "cannot send");
    due_ = due;
    least_bytes_ = query.least_bytes;
    unread_ = -1;
  }

  /// Reads what has come, and returns whether that ends the answer.
  bool receive() {
    std::array<char, 16384> bytes;
    while (unread_ != 0) {
      const int got = SSL_read(tls_.get(), bytes.data(), bytes.size());
      if (got <= 0) {
        require(SSL_get_error(tls_.get(), got) == SSL_ERROR_WANT_READ, "the gateway has hung up");
        return false;
      }
      if (unread_ < 0) read_head({bytes.data(), std::size_t(got)});
      unread_ -= got;
    }
    return true;
  }

  /// Whether the last answer was whole, and from no earlier tick than the one before.
  bool is_good() const { return is_good_; }
  double waited_ms() const { return Seconds(Clock::now() - due_).count() * 1000; }

 private:
  void read_head(std::string_view first) {
    const std::size_t end = first.find("\r\n\r\n");
    require(end != std::string_view::npos, "a response's head is in pieces");
    const std::string_view head = first.substr(0, end + 4);
    const long length = number_after(head, "Content-Length:"), tick = number_after(head, "Tickgrid-Tick:");
    is_good_ = head.starts_with("HTTP/1.1 200") && length >= least_bytes_ && tick >= tick_;
    tick_ = std::max(tick_, tick);
    unread_ = long(head.size()) + length;
  }

  const Load& load_;
  int socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{SSL_new(load_.tls), SSL_free};
  Clock::time_point due_;
  long least_bytes_ = 0;
  long unread_ = 0;  ///< -1 before the head
  long tick_ = -1;
  bool is_good_ = false;
};

struct Tally {
  std::vector<double> waits_ms;
  long bad = 0;
  Seconds took{};
};

Tally ask_steadily(const Load& load, unsigned seed, std::latch& connected) {
  const int epoll = ::epoll_create1(0);
  std::deque<Connection> connections;
  std::vector<Connection*> idle;
  for (int n = 0; n < load.connections; ++n) {
    idle.push_back(&connections.emplace_back(load));
    epoll_event event{EPOLLIN, {idle.back()}};
    ::epoll_ctl(epoll, EPOLL_CTL_ADD, idle.back()->socket(), &event);
  }
  connected.arrive_and_wait();

  Tally tally;
  std::mt19937 random(seed);
  const auto gap = std::chrono::duration_cast<Clock::duration>(Seconds(1 / load.rate));
  const Clock::time_point began = Clock::now();
  for (Clock::time_point due = began; Clock::now() < began + load.time || idle.size() < connections.size();) {
    for (; !idle.empty() && due <= Clock::now() && Clock::now() < began + load.time; due += gap, idle.pop_back())
      idle.back()->ask(draw_query(load, random), due);
    std::array<epoll_event, 16> events;
    for (int n = ::epoll_wait(epoll, events.data(), events.size(), 1); n-- > 0;) {
      auto* connection = static_cast<Connection*>(events[n].data.ptr);
      require(std::ranges::find(idle, connection) == idle.end(), "the gateway has hung up");
      if (!connection->receive()) continue;
      connection->is_good() ? tally.waits_ms.push_back(connection->waited_ms()) : void(++tally.bad);
      idle.push_back(connection);
    }
  }
  tally.took = Clock::now() - began;
  return tally;
}

void print(const std::vector<Tally>& tallies) {
  Tally all;
  for (const Tally& one : tallies) {
    all.waits_ms.insert(all.waits_ms.end(), one.waits_ms.begin(), one.waits_ms.end());
    all.bad += one.bad;
    all.took = std::max(all.took, one.took);
  }
  require(!all.waits_ms.empty(), "no query was answered");
  std::ranges::sort(all.waits_ms);
  const std::size_t count = all.waits_ms.size();
  std::printf(R"({"per_s": %.0f, "bad": %ld, "p50_ms": %.1f, "p99_ms": %.1f, "took_s": %.3f})",
              double(count) / all.took.count(), all.bad, all.waits_ms[count / 2], all.waits_ms[count * 99 / 100],
              all.took.count());
}

}  // namespace

int main(int count, char** words) try {
  require(count == 11, "see the top of bench/queries/main.cpp");
  std::signal(SIGPIPE, SIG_IGN);
  const std::string address = words[1], credentials = words[3];
  const int threads = std::stoi(words[8]);
  std::string token;
  std::ifstream(credentials + "/operator.token") >> token;
  const Load load{.gateway = {AF_INET, htons(std::stoi(words[2])), {::inet_addr(address.c_str())}},
                  .tls = SSL_CTX_new(TLS_client_method()),
                  .headers = "Host: " + address + "\r\nAuthorization: Bearer " + token + "\r\n",
                  .kind = words[4],
                  .rate = std::stod(words[5]) / threads,
                  .time = Seconds(std::stod(words[6])),
                  .connections = std::stoi(words[7]) / threads,
                  .x = std::stol(words[9]),
                  .y = std::stol(words[10])};
  SSL_CTX_load_verify_file(load.tls, (credentials + "/authority.pem").c_str());
  SSL_CTX_set_verify(load.tls, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_default_read_buffer_len(load.tls, 1 << 16);
  SSL_CTX_set_read_ahead(load.tls, 1);

  std::vector<Tally> tallies(threads);
  std::latch connected(threads);
  std::vector<std::thread> running;
  running.reserve(threads);
  for (int n = 0; n < threads; ++n) running.emplace_back([&, n] { tallies[n] = ask_steadily(load, n, connected); });
  for (std::thread& thread : running) thread.join();
  print(tallies);
} catch (const std::exception& failure) {
  require(false, failure.what());
}
