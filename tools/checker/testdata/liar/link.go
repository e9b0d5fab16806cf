package link

import "tidewater/internal/net/member"

// Tamper gets every message that is about to be sent, and returns what to send in its place.
var Tamper = func(_ member.Member, message any) any { return message }
