#pragma once

#include <openssl/bio.h>

#include <memory>
#include <string_view>

namespace tickgrid::http {

/// Has OpenSSL encrypt a large response several records at a time. Asio's stream would make a system call and two more
/// copies for each. The records must go to the socket in order, and meanwhile the stream must not be used.
class TlsRecords {
 public:
  static constexpr std::size_t kRecordBytes = 16384;

  TlsRecords(SSL& tls, std::string_view head, std::string_view body);

  bool ended() const { return body_.empty(); }
  /// They last until the next call. Throws a system_error if the connection is of no more use.
  std::string_view next();

 private:
  struct FreeBio {
    void operator()(BIO* bio) const { BIO_free(bio); }
  };

  /// Returns whether it has succeeded.
  bool encrypt(std::string_view text);

  SSL& tls_;
  std::string_view head_;
  std::string_view body_;
  /// The two ends of one buffer.
  std::unique_ptr<BIO, FreeBio> written_;
  std::unique_ptr<BIO, FreeBio> read_;
};

}  // namespace tickgrid::http
