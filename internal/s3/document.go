package s3

import (
	"net/http"
	"strconv"
	"time"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	xmlContentType = "application/xml"
	// maxUncountedResultSize is within the memory that the documentation allows each connection.
	maxUncountedResultSize = 64 << 10

	// Every bucket and object has the same owner.
	ownerID          = "tyto"
	ownerFields      = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
	ownerElement     = "<Owner>" + ownerFields + "</Owner>"
	initiatorElement = "<Initiator>" + ownerFields + "</Initiator>"
)

// document is an XML response under construction. Like append, each method returns the extended
// document; all but open and close append a whole element.
type document []byte

func (c *call) startDocument() document { return append(c.scratch[:0], xmlDeclaration...) }

// startResult opens the root element of a successful response. Headers that use c.scratch must have
// been added before.
func (c *call) startResult(root string) document {
	return c.startDocument().raw("<").raw(root).raw(` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`)
}

// respondResult counts a large listing against the budget of documents until the client has read it. The result of
// a write cannot be refused, and is large only if its request holds a part of that budget.
func (c *call) respondResult(root string, body document) error {
	if body = body.close(root); !c.operation.isWrite() {
		allocated, isAcquired := c.acquireBytes(&c.server.documentBytes, int64(len(body)), maxUncountedResultSize)
		if !isAcquired {
			return errSlowDown
		}
		defer allocated.release()
	}
	return c.respondDocument(http.StatusOK, body)
}

func (c *call) respondDocument(status int, body document) error {
	c.scratch = body
	if c.hasSentDeclaration {
		c.finishKeptAliveResponse(status, body)
		return nil
	}
	c.exchange.AddHeader("Content-Type", xmlContentType)
	return c.respond(status, body)
}

func (d document) raw(markup string) document { return append(d, markup...) }
func (d document) open(name string) document  { return append(append(append(d, '<'), name...), '>') }
func (d document) close(name string) document {
	return append(append(append(d, '<', '/'), name...), '>')
}

func (d document) text(name, value string) document { return d.open(name).escaped(value).close(name) }

func (d document) optionalText(name, value string) document {
	if value == "" {
		return d
	}
	return d.text(name, value)
}

func (d document) integer(name string, value int64) document {
	return document(strconv.AppendInt(d.open(name), value, 10)).close(name)
}

func (d document) boolean(name string, value bool) document {
	return document(strconv.AppendBool(d.open(name), value)).close(name)
}

func (d document) etag(etag object.ETag) document {
	return document(etag.AppendQuoted(d.raw("<ETag>"))).raw("</ETag>")
}

// timestamp appends ISO 8601. As in S3, the milliseconds are zero, so the time equals that of Last-Modified.
// The standard library formats RFC 3339 on a fast path, but not a layout with a fixed fraction.
func (d document) timestamp(name string, value time.Time) document {
	d = value.UTC().AppendFormat(d.open(name), time.RFC3339)
	return d[:len(d)-len("Z")].raw(".000Z").close(name)
}

// checksum appends the element of the checksum's algorithm, if there is a checksum.
func (d document) checksum(checksum object.Checksum) document {
	if checksum.Algorithm == object.ChecksumNone {
		return d
	}
	name := checksumElements[checksum.Algorithm]
	return document(checksum.AppendBase64(d.open(name))).close(name)
}

func (d document) checksumWithType(checksum object.Checksum) document {
	if checksum.Algorithm == object.ChecksumNone {
		return d
	}
	return d.checksum(checksum).text("ChecksumType", checksum.Type().String())
}

// xmlEscapes maps each byte that cannot appear literally in text to its reference. Like S3, it uses
// character references for the control characters that XML 1.0 forbids; encoding-type=url avoids them.
var xmlEscapes = func() (table [256]string) {
	for character := range ' ' {
		table[character] = "&#" + strconv.Itoa(int(character)) + ";"
	}
	table['&'], table['<'], table['>'] = "&amp;", "&lt;", "&gt;"
	return table
}()

func (d document) escaped(text string) document {
	start := 0
	for index := range len(text) {
		if reference := xmlEscapes[text[index]]; reference != "" {
			d = d.raw(text[start:index]).raw(reference)
			start = index + 1
		}
	}
	return d.raw(text[start:])
}
