package monitor

// Client is all the connections that look alike. Its text is printable, and has no spaces.
type Client struct {
	User    string `json:"user"`
	Address string `json:"address"`
	Name    string `json:"name,omitempty"`
	// Library is what it gave to CLIENT SETINFO, or GatewayLibrary, or "tutti-go".
	Library string `json:"library,omitempty"`
}

// GatewayLibrary marks a Client that stands for all of one user's callers at a gateway.
const GatewayLibrary = "tutti-gateway"
