package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"

	"meridian.example/meridian/api"
	signed "meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/replica/folder"
)

type receiptKeysCommand struct {
	At  string `placeholder:"OUTPOST" help:"Ask only this outpost."`
	Out string `required:"" placeholder:"FILE" help:"The file to write or to bring up to date."`
	timeoutFlag
}

func (*receiptKeysCommand) Help() string {
	return `The file is a JWK Set with every outpost's keys, and has no secret. Run this again after any change of keys, join or restore. An outpost hears of another's after the light time.

An existing file only moves forward: a key that has ended never comes back, and the command fails if an outpost's admin key differs from the file's.

Example:

	meridian receipt keys --out keys.json`
}

func (c *receiptKeysCommand) Run(ctx context.Context, env *Env) error {
	old, err := readKeys(c.Out)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; it was left as it is", err)
	}
	keys, silent, err := askForKeys(ctx, env, c.At)
	if err != nil {
		return err
	}
	if old != nil {
		if err := keys.Merge(old); err != nil {
			return fmt.Errorf("%s was left as it is, since it contradicts the outposts: %w", c.Out, err)
		}
	}
	text, err := json.MarshalIndent(keys, "", "  ")
	if err == nil {
		err = folder.WriteFile(c.Out, append(text, '\n'))
	}
	if err != nil {
		return err
	}
	result := struct {
		File   string   `json:"file"`
		Keys   []string `json:"keys"`
		Silent []string `json:"silent,omitempty"`
	}{c.Out, []string{}, silent}
	for _, key := range keys.Keys {
		result.Keys = append(result.Keys, key.ID)
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, with the keys %s.\n", c.Out, strings.Join(result.Keys, ", "))
		if len(silent) > 0 {
			fmt.Fprintf(w, "No keys came from %s, so the file has only what the others have heard from there.\n", strings.Join(silent, ", "))
		}
	})
}

func readKeys(path string) (*signed.Keys, error) {
	text, err := readSmall(path)
	if err != nil {
		return nil, err
	}
	keys, err := signed.ParseKeys([]byte(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// askForKeys merges what the outposts know. One answer is enough, since most outposts are out of reach from any one place.
func askForKeys(ctx context.Context, env *Env, at string) (keys *signed.Keys, silent []string, err error) {
	names := []string{at}
	if at == "" {
		if names, err = env.usable(ctx); err != nil {
			return nil, nil, err
		}
	}
	clients, answers, errs := make([]*client.Client, len(names)), make([]*api.ReceiptKeys, len(names)), make([]error, len(names))
	for i, name := range names {
		if clients[i], err = env.Client(ctx, name); err != nil {
			return nil, nil, err
		}
	}
	var asking sync.WaitGroup
	for i, outpost := range clients {
		asking.Go(func() { answers[i], errs[i] = outpost.GetReceiptKeys(ctx, &api.GetReceiptKeysRequest{}) })
	}
	asking.Wait()
	for i, name := range names {
		if errs[i] != nil {
			silent = append(silent, name)
			continue
		}
		more, err := signed.ParseKeys([]byte(answers[i].Jwks))
		if keys = cmp.Or(keys, more); err == nil {
			err = keys.Merge(more)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("the keys from %s: %w", name, err)
		}
	}
	if keys == nil {
		return nil, nil, cmp.Or(cmp.Or(errs...), errors.New("this folder can call no outpost"))
	}
	return keys, silent, nil
}
