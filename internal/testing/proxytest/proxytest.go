// Package proxytest has forward proxies for tests. They connect only to the targets that the test supplies.
package proxytest

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
)

// User holds the credentials that the HTTP proxy requires.
var User = url.UserPassword("operator", "p@ss:word")

// DialTarget connects to the HOST:PORT that a client has requested.
type DialTarget func(address string) (net.Conn, error)

// ServeHTTP answers CONNECT requests until listener is closed.
func ServeHTTP(listener net.Listener, dial DialTarget) {
	serveTunnels(listener, func(client net.Conn) net.Conn {
		request, err := http.ReadRequest(bufio.NewReader(client))
		if err != nil || request.Method != http.MethodConnect {
			return nil
		}
		request.Header.Set("Authorization", request.Header.Get("Proxy-Authorization"))
		if name, password, _ := request.BasicAuth(); url.UserPassword(name, password).String() != User.String() {
			_, _ = io.WriteString(client, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
			return nil
		}
		target, err := dial(request.Host)
		if err != nil {
			_, _ = io.WriteString(client, "HTTP/1.1 502 Bad Gateway\r\n\r\n")
			return nil
		}
		_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n")
		return target
	})
}

// ServeSOCKS answers SOCKS5 requests for domain names, without authentication, until listener is closed.
func ServeSOCKS(listener net.Listener, dial DialTarget) {
	serveTunnels(listener, func(client net.Conn) net.Conn {
		readBytes := func(count int) []byte {
			data := make([]byte, count)
			_, _ = io.ReadFull(client, data) // zeros make dial fail
			return data
		}
		readBytes(int(readBytes(2)[1])) // the authentication methods
		_, _ = client.Write([]byte{5, 0})
		host := string(readBytes(int(readBytes(5)[4])))
		target, err := dial(net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(readBytes(2))))))
		if err != nil {
			return nil
		}
		_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		return target
	})
}

// serveTunnels closes a connection for which openTarget returns nil.
func serveTunnels(listener net.Listener, openTarget func(client net.Conn) net.Conn) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			if target := openTarget(client); target != nil {
				go copyAndClose(target, client)
				copyAndClose(client, target)
			}
		}()
	}
}
