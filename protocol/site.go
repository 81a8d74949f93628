package protocol

import "regexp"

// SiteParameter is the query parameter that names the viewer's site in a ticket request.
const SiteParameter = "site"

var sitePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ValidateSite returns a CodeBadRequest error unless site is a site's name, or empty for no site.
func ValidateSite(site string) error {
	if site != "" && !sitePattern.MatchString(site) {
		return Errorf(CodeBadRequest,
			"site %.80q must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit", site)
	}
	return nil
}
