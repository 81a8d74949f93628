package auth

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// maxUnixTime is the end of the year 9999. The JWT library overflows on much larger times.
const maxUnixTime = 253402300799

type tokenClaims struct {
	jwt.RegisteredClaims
	// Audience shadows the embedded field, which is nil both for an empty list and for no claim.
	Audience *jwt.ClaimStrings `json:"aud,omitempty"`
	Scope    string            `json:"scope"`
	Match    string            `json:"match"`
	// Site is ignored unless it is a site's name, because an issuer may use this claim for something else.
	Site any `json:"site,omitempty"`
}

// UnmarshalJSON reads only the documented claims, by their exact names. encoding/json would ignore their case.
func (c *tokenClaims) UnmarshalJSON(data []byte) error {
	var values map[string]json.RawMessage
	err := json.Unmarshal(data, &values)
	var expiresAt, notBefore, numericSubject json.Number
	var site string
	for name, target := range map[string]any{
		"scope": &c.Scope, "match": &c.Match, "aud": &c.Audience, "exp": &expiresAt, "nbf": &notBefore,
	} {
		if value, isPresent := values[name]; isPresent {
			err = errors.Join(err, json.Unmarshal(value, target))
		}
	}
	if json.Unmarshal(values["site"], &site) == nil {
		c.Site = site
	}
	if json.Unmarshal(values["sub"], &c.Subject) != nil && json.Unmarshal(values["sub"], &numericSubject) == nil {
		c.Subject = numericSubject.String() // many backends number their users
	}
	c.ExpiresAt, c.NotBefore = convertUnixTime(expiresAt), convertUnixTime(notBefore)
	return err
}

// convertUnixTime returns nil for an absent claim.
func convertUnixTime(number json.Number) *jwt.NumericDate {
	if number == "" {
		return nil
	}
	seconds, _ := number.Float64() // a number beyond the range gives an infinity
	return jwt.NewNumericDate(time.Unix(int64(min(max(seconds, 0), maxUnixTime)), 0))
}
