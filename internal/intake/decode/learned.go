package decode

import "github.com/harborlight/tidemark/internal/tenant"

// learn adds to ToLearn. What one request has no room for is found again in the next.
func (b *Builder) learn(key string, tags []string) {
	const most = 2048
	if b.ToLearn == nil {
		b.ToLearn = tenant.LearnedLabels{}
	}
	if len(b.ToLearn) < most {
		b.ToLearn[key] = tenant.Learned{Tags: tags, UsedAt: b.rules.Now}
	}
}
