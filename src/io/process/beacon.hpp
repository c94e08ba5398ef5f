// A port at which one supervisor tells the others something. It takes no requests.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/address.hpp"
#include "io/tls.hpp"

namespace tickgrid {

class MemberServer;

/// Says a few words to whoever connects and has the credentials, and hangs up. Other callers are under an Admission.
class Beacon {
 public:
  /// `say` is called on another thread. If it throws, nothing is said. Throws a UserError if it cannot listen.
  Beacon(const Address& address, const std::optional<Credentials>& credentials, std::function<std::string()> say);
  ~Beacon();

  /// As much as was said in time, which may be nothing. A long answer is given more time while it keeps arriving.
  static std::string read(const Address& address, const std::optional<Credentials>& credentials);

 private:
  std::unique_ptr<MemberServer> server_;
};

}  // namespace tickgrid
