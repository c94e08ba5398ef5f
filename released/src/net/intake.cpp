#include "net/intake.hpp"

#include <openssl/ssl.h>

#include <algorithm>

namespace tickgrid::net {

Intake::Intake(SSL* tls) : tls_(tls) {
  if (tls == nullptr) return;
  const int own_bytes = std::max(i2d_X509(SSL_get_certificate(tls), nullptr), 0);
  SSL_set_max_cert_list(tls, own_bytes + static_cast<long>(kMostExtraCertificateBytes));
}

// OpenSSL takes and clears 170 KiB as soon as a ClientHello says that it is 128 KiB long, and has no setting against
// that. In TLS 1.3 the hellos are the only records of their type. In 1.2 none can follow once the version is agreed.
bool Intake::admits(std::span<const std::byte> bytes) {
  bytes_ += bytes.size();
  if (bytes_ > kMostBytes) return false;
  if (tls_ == nullptr || SSL_version(tls_) < TLS1_3_VERSION) return true;
  return std::ranges::all_of(bytes, [this](std::byte byte) { return admits_to_record(u8(byte)); });
}

bool Intake::admits_to_record(u8 byte) {
  bool admitted = true;
  if (record_header_.size() < SSL3_RT_HEADER_LENGTH) {
    record_header_.push_back(byte);
    if (record_header_.size() < SSL3_RT_HEADER_LENGTH) return true;
    record_left_ = record_header_[3] << 8 | record_header_[4];
  } else {
    --record_left_;
    admitted = record_header_[0] != SSL3_RT_HANDSHAKE || admits_to_handshake(byte);
  }
  if (record_left_ == 0) record_header_.clear();
  return admitted;
}

bool Intake::admits_to_handshake(u8 byte) {
  if (message_left_ > 0) {
    --message_left_;
    return true;
  }
  message_header_.push_back(byte);
  if (message_header_.size() < SSL3_HM_HEADER_LENGTH) return true;
  message_left_ = message_header_[1] << 16 | message_header_[2] << 8 | message_header_[3];
  message_header_.clear();
  return message_left_ <= kMostHelloBytes;
}

}  // namespace tickgrid::net
