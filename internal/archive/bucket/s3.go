package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

type s3Bucket struct {
	client       *s3.Client
	name, prefix string
	hidden       hiddenObjects
}

func openS3(ctx context.Context, location string) (Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, errors.New("must be s3://BUCKET/PREFIX, with no credentials in it")
	}
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("an s3 URL takes the parameters endpoint and region, and not %q", name)
		}
	}
	loaded, err := config.LoadDefaultConfig(ctx, config.WithRegion(query.Get("region")))
	if err != nil {
		return nil, err
	}
	b := &s3Bucket{name: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	b.client = s3.NewFromConfig(loaded, func(o *s3.Options) {
		if endpoint := query.Get("endpoint"); endpoint != "" {
			o.BaseEndpoint = &endpoint
		}
		o.Region, o.UsePathStyle = cmp.Or(o.Region, "us-east-1"), o.BaseEndpoint != nil
		// Many other servers lack Amazon's newer checksums, and an archive authenticates its objects itself.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.ContinueHeaderThresholdBytes = -1 // "Expect: 100-continue" would add a round trip between regions to each large segment
		o.APIOptions = append(o.APIOptions, leaveEncodingUnsigned)
	})
	return b, nil
}

// leaveEncodingUnsigned sets Accept-Encoding only after the request has been signed, since proxies and Google's front end change that header.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	setEncoding, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setEncoding, middleware.After)
}

func (b *s3Bucket) key(name string) *string { return new(b.prefix + name) }

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	object := bytes.NewReader(data)
	body := struct {
		io.Reader
		io.Seeker
	}{progressReader{ctx, object}, object}
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: b.key(name), Body: body})
	return err
}

// Get asks again if the reply's body breaks off, which the SDK leaves to its caller.
func (b *s3Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	const maxTries = 4
	for try := 1; ; try++ {
		reply, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.key(name)})
		if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
			return nil, fs.ErrNotExist
		} else if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(progressReader{ctx, reply.Body})
		_ = reply.Body.Close() // it was only read
		if err == nil {
			return data, nil
		} else if try == maxTries {
			// The cause isn't wrapped, since a checkpoint's reader takes io.ErrUnexpectedEOF for damage.
			return nil, errors.New("the reply broke off: " + err.Error())
		}
	}
}

func (b *s3Bucket) List(ctx context.Context, folder, after string) (objects []Object, more bool, _ error) {
	request := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.key(folder), MaxKeys: aws.Int32(PageSize)}
	if after != "" {
		request.StartAfter = b.key(after)
	}
	pages := s3.NewListObjectsV2Paginator(b.client, request)
	for len(objects) == 0 && pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, false, err
		}
		for _, o := range page.Contents {
			objects = append(objects, Object{strings.TrimPrefix(aws.ToString(o.Key), b.prefix), aws.ToInt64(o.Size)})
		}
	}
	return objects, pages.HasMorePages(), nil
}

func (b *s3Bucket) Folders(ctx context.Context, folder string) (folders []string, _ error) {
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.key(folder), Delimiter: new("/")})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, p := range page.CommonPrefixes {
			folders = append(folders, strings.TrimPrefix(aws.ToString(p.Prefix), b.prefix))
		}
	}
	return folders, nil
}

func (b *s3Bucket) Delete(ctx context.Context, names []string) error {
	var objects []types.ObjectIdentifier
	for _, name := range names {
		objects = append(objects, types.ObjectIdentifier{Key: b.key(name)})
	}
	deleted, err := b.deleteObjects(ctx, objects)
	b.hidden.note(deleted)
	return err
}

func (b *s3Bucket) deleteObjects(ctx context.Context, objects []types.ObjectIdentifier) ([]types.DeletedObject, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	// Many servers need Content-MD5 for this request, which the SDK has replaced with a newer checksum.
	reply, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects}},
		s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
	if err != nil {
		return nil, err
	}
	if len(reply.Errors) > 0 {
		err = fmt.Errorf("deleting %s: %s", aws.ToString(reply.Errors[0].Key), aws.ToString(reply.Errors[0].Message))
	}
	return reply.Deleted, err
}
